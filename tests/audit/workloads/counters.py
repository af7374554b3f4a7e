"""One counter that is raised in every way that must exclude the others, a daily limit, a rule that write skew would break, and a sequence."""
import math

from .outcomes import check_count, check_order, check_outcomes

KINDS = ['raise', 'counter', 'spend', 'guard', 'draw']
BOOKS = {'counter': 'select n from counter', 'raises': 'select id from raises', 'guards': 'select count(*) from guards where on_duty',
         'limits': 'select day, spent from limits', 'tallies': 'select day, spent from tallies'}
# How each way begins, and how it reads. Those that lock no row rely on their isolation or on the advisory lock.
WAYS = {
    'for update': ('begin; select pg_advisory_xact_lock_shared(1)', 'select n from counter where id = 1 for update'),
    'advisory': ('begin; select pg_advisory_xact_lock(1)', 'select n from counter where id = 1'),
    'repeatable read': ('begin isolation level repeatable read; select pg_advisory_xact_lock_shared(1)', 'select n from counter'),
    'serializable': ('begin isolation level serializable; select pg_advisory_xact_lock_shared(1)', 'select n from counter'),
    **{increments: (f'begin; set local tidepool.increments = {increments}; select pg_advisory_xact_lock_shared(1)', None)
       for increments in ('locked', 'committing', 'deferred')},
}


def schema(options):
    return '''create table counter (id int primary key, n bigint not null);
        insert into counter values (1, 0);
        create table raises (id bigint primary key);
        create table guards (id int primary key, on_duty boolean not null);
        insert into guards values (0, true), (1, true);
        create table limits (id int primary key, day int not null, spent bigint not null check (spent <= 100));
        insert into limits values (1, 0, 0);
        create table tallies (id int primary key, day int, spent bigint);
        insert into tallies values (1, 0, 0);
        create sequence tickets'''


def raise_counter(client, connection):
    with client.operation('raise', way=client.random.choice(list(WAYS))) as operation:
        begin, read = WAYS[operation['way']]
        connection.ok(begin)
        connection.ok(f"update counter set n = {int(connection.one(read)) + 1 if read else 'n + 1'} where id = 1")
        connection.ok(f"insert into raises values ({operation['id']}); commit")


def read_counter(client, connection):
    with client.operation('counter') as operation: operation['seen'], = connection.numbers('select n from counter where id = 1')


def spend(client, connection):
    change = 'day = day + 1, spent = 0' if client.random.random() < 0.1 else 'spent = spent + 25'
    table = client.random.choice(['limits', 'tallies'])
    with client.operation('spend', table=table, is_new_day='day' in change, provokes=['23514']):
        connection.ok(f'update {table} set {change} where id = 1')


def guard(client, connection):
    with client.operation('guard') as operation:
        connection.ok('begin isolation level serializable')
        operation['on_duty'], = connection.numbers('select count(*) from guards where on_duty')
        connection.ok(f"update guards set on_duty = {operation['on_duty'] < 2} where id = {client.random.randrange(2)}")
        connection.ok('commit')


def draw(client, connection):
    with client.operation('draw') as operation: operation['value'], = connection.numbers("select nextval('tickets')")


def roles(clients): return [(raise_counter, 4, 0.03), (read_counter, 2, 0.02), (spend, 3, 0.03), (guard, 3, 0.03), (draw, 3, 0.02)]


def check_books(record, books):
    tables = books['tables']
    yield from check_outcomes(record.all('raise'), [id for id, in tables['raises']], books)
    if tables['counter'] != [[len(tables['raises'])]]: yield 'Atomic', f"{len(tables['raises'])} raises made {tables['counter']}"
    for table in 'limits', 'tallies':
        days = [it for it in record.all('spend') if it['table'] == table and it['is_new_day'] and it['outcome'] != 'failed']
        least = sum(it['outcome'] == 'ok' and it['end'] < books.get('whole_until', math.inf) for it in days)
        if not least <= tables[table][0][0] <= len(days): yield 'Atomic', f'{table} has {tables[table]} after {least} to {len(days)} days'
    if tables['limits'][0][1] > 100: yield 'Atomic', f"the limit is passed: {tables['limits']}"
    if tables['guards'] == [[0]]: yield 'Serializable', 'no guard is on duty'


def check_reads(record):
    yield from check_count(record.ok('counter'), record.all('raise'), {id for id, in record.final['raises']})
    yield from check_order([(operation, operation['value']) for operation in record.ok('draw')])
    for operation in record.ok('guard'):
        if not operation['on_duty']: yield 'Serializable', f'{operation} saw no guard on duty'
