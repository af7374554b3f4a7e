"""Three ways to hand work on: a queue with SKIP LOCKED, an outbox that is read up to a snapshot's xmin, and notifications."""
import bisect, time
from collections import Counter

from .outcomes import check_outcomes

KINDS = ['enqueue', 'work', 'publish', 'retract', 'consume', 'notify', 'listen']
BOOKS = {'jobs': 'select id from jobs where state = 0', 'worked': 'select job, id from worked', 'events': 'select xid::text, id from events',
         'rings': 'select n, id from rings'}
NOTIFICATION_SECONDS = 30


def schema(options):
    return '''create table jobs (place bigserial primary key, id bigint not null, state int not null default 0);
        create index on jobs (state, place);
        create table worked (id bigint, job bigint, primary key (id, job));
        create table events (id bigint primary key, xid xid8 not null default pg_current_xact_id());
        create index on events (xid);
        create table bell (id int primary key, n bigint not null);
        insert into bell values (1, 0);
        create table rings (id bigint primary key, n bigint not null);
        create function ring(ring_id bigint) returns void language plpgsql as $$ declare rung bigint; begin
            update bell set n = n + 1 where id = 1 returning n into rung;
            insert into rings values (ring_id, rung);
            perform pg_notify('bell', rung::text);
        end $$'''


def enqueue(client, connection):
    spill = 'set local tidepool.transaction_memory = 0; ' * (client.random.random() < 0.3)
    with client.operation('enqueue') as operation: connection.ok(f"{spill}insert into jobs (id) values ({operation['id']})")


def work(client, connection):
    with client.operation('work', jobs=[]) as operation:
        connection.ok('begin')
        if client.random.random() < 0.2: connection.ok('set local tidepool.transaction_memory = 0')
        for place, job in connection.ok('select place, id from jobs where state = 0 order by place limit 3 for update skip locked'):
            operation['jobs'].append(int(job))
            finish = client.random.choice(['delete from jobs', 'update jobs set state = 1'])
            connection.ok(f"insert into worked values ({operation['id']}, {job}); {finish} where place = {place}")
        connection.ok('commit')


def publish(client, connection):
    with client.operation('publish') as operation:
        insert = f"insert into events (id) values ({operation['id']})"
        for statement in client.random.choice([[insert], ['begin', insert, 'select pg_sleep(0.02)', 'commit']]): connection.ok(statement)


def retract(client, connection):
    with client.operation('retract') as operation:
        for statement in 'begin', f"insert into events (id) values ({operation['id']})", 'select pg_sleep(0.02)', 'rollback': connection.ok(statement)


def consume(client, connection):
    with client.operation('consume', low=getattr(client, 'consumed', 0)) as operation:
        high, ids = connection.ok(f'''select horizon, (select string_agg(id::text, ' ') from events where xid >= '{operation['low']}' and xid < horizon)
                                      from pg_snapshot_xmin(pg_current_snapshot()) horizon''')[0]
        operation.update(high=int(high), ids=sorted(map(int, (ids or '').split())))
        client.consumed = max(operation['low'], operation['high'])


def notify(client, connection):
    with client.operation('notify') as operation: connection.ok(f"select ring({operation['id']})")


def listen(client, connection):
    with client.operation('listen') as operation:
        connection.ok('listen bell')
        first, = connection.numbers('select n from bell')
        time.sleep(client.random.uniform(0.2, 3))
        last, = connection.numbers('select n from bell')
        deadline = time.time() + NOTIFICATION_SECONDS
        while sum(first < int(it) <= last for it in connection.notifications) < last - first and time.time() < deadline:
            connection.ok('select pg_sleep(0.05)')
        operation.update(first=first, last=last, heard=list(map(int, connection.notifications)))
    if client.connection: client.disconnect()


def roles(clients):
    return [(enqueue, 2, 0.02), (work, 4, 0.05), (publish, 3, 0.03), (retract, 1, 0.05), (consume, 2, 0.1), (notify, 3, 0.03), (listen, 3, 0)]


def check_books(record, books):
    tables = books['tables']
    jobs = [id for id, in tables['jobs']] + [job for job, _ in tables['worked']]
    for job, count in Counter(jobs).items():
        if count > 1: yield 'Queue', f'job {job} was taken {count} times, or is still there'
    yield from check_outcomes(record.all('enqueue'), set(jobs), books)
    yield from check_outcomes([it for it in record.all('work') if it['jobs']], {id for _, id in tables['worked']}, books)
    yield from check_outcomes(record.all('publish'), [id for _, id in tables['events']], books)
    yield from check_outcomes(record.all('notify'), [id for _, id in tables['rings']], books)
    if [n for n, _ in tables['rings']] != list(range(1, len(tables['rings']) + 1)): yield 'Atomic', "the bell's rings are not numbered in turn"


def check_reads(record):
    events = record.final['events']
    for read in record.ok('consume'):
        below = sorted(id for _, id in events[bisect.bisect_left(events, [read['low']]):bisect.bisect_left(events, [read['high']])])
        if below != read['ids']: yield 'Outbox', f"{sorted(set(below) ^ set(read['ids']))} is amiss in {read}"
    for xid, count in Counter(xid for xid, _ in events).items():
        if count > 1: yield 'Outbox', f'{count} transactions had the id {xid}'
    for read in record.ok('listen'):
        heard = read['heard']
        listener = {name: value for name, value in read.items() if name != 'heard'}
        if missed := sorted(set(range(read['first'] + 1, read['last'] + 1)) - set(heard)): yield 'Notified', f'{listener} missed {missed[:9]}'
        if len(set(heard)) < len(heard): yield 'Notified', f'{listener} heard some twice'
        if swapped := [pair for pair in zip(heard, heard[1:]) if pair[0] > pair[1]]: yield 'Notified', f'{listener} heard {swapped[0]} in that order'
        if max(heard, default=0) > len(record.final['rings']): yield 'Notified', f'{listener} heard {max(heard)}, which never committed'
