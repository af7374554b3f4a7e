"""Transactions that spill. Each adds one to every row of a lane, and rolls other changes back to a savepoint."""
from .outcomes import check_count, check_outcomes

LANES = 2
KINDS = ['batch', 'lane']
BOOKS = {'lanes': 'select lane, n, count(*) from lanes group by 1, 2', 'batches': 'select lane, id from batches'}
UNDONE = ['update lanes set n = n + 1000000 where lane = {lane}',
          'update lanes set n = -1 where lane = {lane} and id % 7 = 0',
          'delete from lanes where lane = {lane} and id % 2 = 0',
          'insert into lanes select lane, -id, -1, filler from lanes where lane = {lane} and id > 0 on conflict do nothing',
          'update lanes set n = -2 where lane = {lane} and id = {row}',
          'perform from lanes where lane = {lane} and id = {row} for update']
KEPT = [['update lanes set n = n + 1 where lane = {lane}'],
        ['update lanes set n = n + 5 where lane = {lane}', 'update lanes set n = n - 4 where lane = {lane}']]
VIEWS = ['select min(n), max(n), count(*) from lanes where lane = {lane}',
         'select min(n), max(n), count(*) from lanes where n between -1 and 2000000000 and lane + 0 = {lane}']


def schema(options):
    return f'''create table lanes (lane int, id int, n bigint not null, filler text, primary key (lane, id));
        create index on lanes (n);
        create table batches (id bigint primary key, lane int not null);
        insert into lanes select lane, id, 0, repeat(md5(id::text), 8)
            from generate_series(0, {LANES - 1}) lane, generate_series(1, {options.rows}) id'''


def undo(random, statements):
    "Runs each statement one level deeper than the last, and then undoes the levels in turn."
    if random.random() < 0.5:
        down = [f"savepoint s{level}; {statement.replace('perform', 'select')}" for level, statement in enumerate(statements)]
        return '; '.join(down + [f'rollback to s{level}' for level in reversed(range(len(statements)))])
    block = ''
    for statement in reversed(statements): block = f"begin {statement}; {block} raise 'undone'; exception when raise_exception then null; end;"
    return f'do $$ begin {block} end $$'


def batch(client, connection):
    random, lane = client.random, client.random.randrange(LANES)
    memory, script = random.choice(['64kB', '256kB', '1MB', '16MB']), list(random.choice(KEPT))
    script.insert(random.randint(0, len(script)), undo(random, random.sample(UNDONE, random.randint(1, 3))))
    script = [statement.format(lane=lane, row=random.randint(1, client.rows)) for statement in script]
    with client.operation('batch', lane=lane, rows=client.rows, memory=memory, script=script) as operation:
        connection.ok('begin')
        connection.ok(f"set local tidepool.transaction_memory = '{memory}'")
        # Writers of a lane take turns, since they lock its rows in different orders.
        connection.ok(f'select from lanes where lane = {lane} and id = 1 for update')
        for statement in script: connection.ok(statement)
        operation['own'] = connection.numbers(random.choice(VIEWS).format(lane=lane))
        connection.ok(f"insert into batches values ({operation['id']}, {lane})")
        connection.ok('commit')


def read_lane(client, connection, kind='lane'):
    lane, by_key = client.random.randrange(LANES), client.random.random() < 0.5
    view = (f'select min(n), max(n), count(*) * {client.rows} from lanes where lane = {lane} and id = {client.random.randint(1, client.rows)}'
            if by_key else client.random.choice(VIEWS).format(lane=lane))
    with client.operation(kind, lane=lane, rows=client.rows, view=view) as operation:
        *operation['row'], operation['seen'] = connection.numbers(f'select *, (select count(*) from batches where lane = {lane}) from ({view}) v')


def is_whole(read): return read['row'] == [read['seen'], read['seen'], read['rows']]


def roles(clients): return [(batch, 2, 1), (read_lane, 2, 0.1)]


def check_books(record, books):
    tables = books['tables']
    yield from check_outcomes(record.all('batch'), [id for _, id in tables['batches']], books)
    for lane in range(LANES if record.all('batch') else 0):
        wanted = [[lane, sum(it == lane for it, _ in tables['batches']), record.all('batch')[0]['rows']]]
        if (found := [row for row in tables['lanes'] if row[0] == lane]) != wanted: yield 'Atomic', f'a lane has {found[:6]}, not {wanted}'


def check_reads(record):
    committed = {id for _, id in record.final['batches']}
    for lane in range(LANES):
        yield from check_count([read for read in record.ok('lane') if read['lane'] == lane],
                               [write for write in record.all('batch') if write['lane'] == lane], committed)
    for read in record.ok('lane'):
        if not is_whole(read): yield 'Consistent', f'{read} saw part of a batch'
    for write in record.ok('batch'):
        if write['own'] != [write['own'][0]] * 2 + [write['rows']]: yield 'Consistent', f'{write} did not see its own writes'
