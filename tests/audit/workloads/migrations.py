"""Files are loaded with COPY, into a plain table and a partitioned one, while indexes and columns come and go and the tables are rewritten."""
from .outcomes import check_count, check_outcomes

LINES = 50
TABLES = ['imports', 'parted_imports']
KINDS = ['import', 'imported', 'migrate']
BOOKS = {table: f"select file, count(*), coalesce(sum(amount), 0)::bigint, count(*) filter (where note = 'new') from {table} group by 1" for table in TABLES}
# Each may be repeated after an unknown outcome.
MIGRATIONS = ['create index if not exists {table}_amount on {table} (amount)',
              'create unique index if not exists {table}_line on {table} (line, file)',
              'drop index if exists {table}_amount',
              'drop index if exists {table}_line',
              'alter table {table} add column if not exists extra int default 7',
              'alter table {table} drop column if exists extra',
              'alter table {table} alter amount type bigint',
              'alter table {table} alter amount type int',
              'begin; alter table {table} drop column note; rollback']


def schema(options):
    columns = "(file bigint, line int, amount int not null, note text default 'new', primary key (file, line))"
    return f'''create table imports {columns};
        create table parted_imports {columns} partition by range (line);
        create table early_lines partition of parted_imports for values from (0) to (20);
        create table late_lines partition of parted_imports default'''


def import_file(client, connection):
    with client.operation('import', table=client.random.choice(TABLES)) as operation:
        lines = ''.join(f"{operation['id']}\t{line}\t1\n" for line in range(LINES))
        connection.ok(f"copy {operation['table']} (file, line, amount) from stdin", [lines.encode()])


def count(client, connection):
    with client.operation('imported', table=client.random.choice(TABLES)) as operation:
        table = operation['table']
        operation['seen'], operation['lines'] = connection.numbers(
            f'select (select count(*) from {table} where line = {LINES - 1}), (select count(*) from {table} where amount = 1)')


def migrate(client, connection):
    with client.operation('migrate', sql=client.random.choice(MIGRATIONS).format(table=client.random.choice(TABLES))) as operation:
        connection.ok(operation['sql'])


def roles(clients): return [(import_file, 2, 0.5), (count, 1, 0.3), (migrate, 1, 1)]


def imports(record, table): return [operation for operation in record.all('import') if operation['table'] == table]


def check_books(record, books):
    for table in TABLES:
        yield from check_outcomes(imports(record, table), [file for file, *_ in books['tables'][table]], books)
        for file, *counts in books['tables'][table]:
            if counts != [LINES] * 3: yield 'Atomic', f'file {file} of {table} has the lines, amounts and defaults {counts}'


def check_reads(record):
    for table in TABLES:
        reads = [read for read in record.ok('imported') if read['table'] == table]
        yield from check_count(reads, imports(record, table), {file for file, *_ in record.final[table]})
        for read in reads:
            if read['lines'] != read['seen'] * LINES: yield 'Consistent', f'{read} saw part of a file'
