"""Transfers in every style of benchmarks/ledger, and reads of balances, also through functions.

The style `touched` writes no statement, so it has its own accounts: the fee accounts 5 to 8, and the last quarter of the rest.
A recorded transfer's request is its operation's id, and pgbench's are hashes.
"""
import math
from collections import Counter, defaultdict
from pathlib import Path

from record import Highest

from .outcomes import check_order, check_outcomes

BENCHMARK = Path(__file__).resolve().parents[3] / 'benchmarks/ledger'
STYLES = ['journal', 'journal-hot', 'orm', 'outbox', 'browse', 'touched']
OPENING, FIRST_CUSTOMER, LARGEST_AMOUNT = 10**9, 9, 5000
KINDS = ['transfer', 'balance', 'total', 'send']


def request_id(column): return f"case when {column}::text like '00000000-0000-0000-%' then right({column}::text, 12)::bigint else 0 end"


BOOKS = {
    'accounts': 'select id, balance::bigint, version from accounts',
    'transfers': f"select id, {request_id('request')}, src, dst, amount::bigint, fee::bigint from transfers",
    'entries': 'select account, version, transfer, amount::bigint, balance::bigint from entries',
    'messages': f"""select coalesce(t.id, 0), {request_id('m.request')}
                    from (select request from outbox union all select request from sent) m left join transfers t using (request)""",
}


def schema(options):
    return (BENCHMARK / 'schema.sql').read_text() + f'''
        delete from outbox;
        insert into accounts (id, number, balance) select g, md5(g::text), {OPENING} from generate_series(1, {options.accounts}) g;
        create function last_line(bigint) returns bigint stable language sql
            as 'select coalesce((select version from entries where account = $1 order by version desc limit 1), 0)';
        create function total_of(remainder int) returns numeric stable language plpgsql
            as $$ begin return (select sum(balance) from accounts where id % 2 = remainder); end $$;
        create function balances_of(remainder int) returns setof numeric stable language plpgsql
            as $$ begin return query select balance from accounts where id % 2 = remainder; end $$;'''


def customers(style, accounts):
    "The first and last customer of a style, and its first fee account."
    border = accounts * 3 // 4
    return (border + 1, accounts, 5) if style == 'touched' else (FIRST_CUSTOMER, border, 1)


def write_pgbench_scripts(directory, accounts):
    for style in STYLES:
        first, last, fee_account = customers(style, accounts)
        path, count = directory / f'{style}.sql', last - first + 1
        path.write_text(f'''\\set src random({first}, {last})
            \\set dst {first} + (:src - {first} + random(1, {count} - 1)) % {count}
            \\set request random(0, 9000000000000000000)
            \\set fee case when random(1, 100) <= 6 then random(1, 50) else 0 end
            \\set fee_account {fee_account} + random(0, 3)
            \\set low least(:src, :dst)
            \\set high greatest(:src, :dst)
            \\set low_gain case when :low = :dst then :amount else 0 - :amount - :fee end
            \\set high_gain 0 - :low_gain - :fee\n''' + (BENCHMARK / f'styles/{style}.sql').read_text())
        yield path


def transfer(client, connection):
    random, style = client.random, client.random.choice(STYLES)
    first, last, fee_account = customers(style, client.accounts)
    # Half of the transfers are among a few customers, so that they meet each other and the readers.
    src, dst = random.sample(range(first, min(last, first + 30) if random.random() < 0.5 else last), 2)
    amount, fee, fee_account = random.randint(1, LARGEST_AMOUNT), random.randint(1, 50) * (random.random() < 0.2), fee_account + random.randrange(4)
    if style == 'journal-hot': fee, fee_account = 1, 1
    with client.operation('transfer', style=style, terms=[src, dst, amount, fee]) as operation:
        request = f"'00000000-0000-0000-0000-{operation['id']:012}'"
        post = f'select post({request}, {src}, {dst}, {amount}, {fee}, {fee_account})'
        insert = f'insert into transfers (request, src, dst, amount, fee) values ({request}, {src}, {dst}, {amount}, {fee})'
        gains = sorted([(src, -amount - fee), (dst, amount)])
        if style == 'outbox':
            connection.in_pipeline(post, f'insert into outbox (request) values ({request})')
        elif style == 'touched':
            updates = [f"update accounts set balance = balance + {gain}, updated_at = now() where number = md5('{account}')"
                       for account, gain in gains + [(fee_account, fee)] if gain]
            connection.in_pipeline('begin', insert, *updates, 'commit')
        elif style == 'orm':
            connection.ok('begin')
            rows = [connection.numbers(f'select balance::bigint, version from accounts where id = {account} for no key update')
                    for account, _ in gains]
            posted = connection.one(insert + ' returning id')
            for (account, gain), (balance, version) in zip(gains, rows):
                connection.ok(f'update accounts set balance = {balance + gain}, version = {version + 1} where id = {account}')
                connection.ok(f'insert into entries values ({account}, {version + 1}, {posted}, {gain}, {balance + gain})')
            if fee: connection.ok(f'select enter({fee_account}, {posted}, {fee})')
            connection.ok('commit')
        else:
            if style == 'browse':
                connection.ok(f'''select e.amount, t.at from entries e join transfers t on t.id = e.transfer
                                  where e.account = {src} order by e.version desc limit 10''')
            operation['posted'], = connection.numbers(post)


def send(client, connection):
    with client.operation('send'):
        connection.ok('''with taken as (delete from outbox where id = (select id from outbox order by id limit 1 for update skip locked)
                         returning request) insert into sent select request from taken''')


def balance(client, connection):
    account = client.random.choice([1, 2, client.random.randint(FIRST_CUSTOMER, FIRST_CUSTOMER + 20)])
    where = client.random.choice([f'id = {account}', f"number = md5('{account}')"])
    line = client.random.choice(['version', 'last_line(id)', '(select coalesce(max(version), 0) from entries where account = a.id)'])
    with client.operation('balance', account=account, line=line) as operation:
        operation['row'] = connection.numbers(f'select version, balance::bigint, {line} from accounts a where {where}')


TOTALS = ['select sum(balance)::bigint from accounts',
          'select (total_of(0) + total_of(1))::bigint',
          'select sum(b)::bigint from (select balances_of(0) b union all select * from balances_of(1)) halves',
          'select sum(half)::bigint from (values (total_of(0)), (total_of(1))) halves (half)']


def total(client, connection, kind='total', queries=TOTALS):
    with client.operation(kind, query=client.random.choice(queries)) as operation:
        operation['total'], = connection.numbers(operation['query'])


def roles(clients): return [(transfer, clients, 0.01), (balance, clients // 2, 0.01), (send, 3, 0.02), (total, 1, 0.2)]


def check_books(record, books):
    tables, sent = books['tables'], {operation['id']: operation for operation in record.all('transfer')}
    requests = [request for _, request, *_ in tables['transfers'] if request]
    yield from check_outcomes(sent.values(), requests, books)
    surged = Counter(amount for *_, amount, _ in tables['transfers'])
    for run in record.surges:
        if surged[run['amount']] < run['acknowledged'] and run['end'] < books.get('whole_until', math.inf):
            yield 'Durable', f"only {surged[run['amount']]} transfers are there of pgbench's {run}"

    border, lines, gains = len(tables['accounts']) * 3 // 4, defaultdict(list), Counter()
    for account, _, posted, amount, _ in tables['entries']: lines[posted].append((max(account, FIRST_CUSTOMER - 1), amount))
    for posted, request, src, dst, amount, fee in tables['transfers']:
        if request in sent and (sent[request]['terms'] != [src, dst, amount, fee] or sent[request].get('posted', posted) != posted):
            yield 'Atomic', f'{sent[request]} was stored as {posted, src, dst, amount, fee}'
        gains.update({src: -amount - fee, dst: amount})
        wanted = [] if src > border else [(src, -amount - fee), (dst, amount)] + [(FIRST_CUSTOMER - 1, fee)] * bool(fee)
        if sorted(found := lines.pop(posted, [])) != sorted(wanted): yield 'Atomic', f'transfer {posted} has the lines {found}'
    for posted in lines: yield 'Atomic', f'transfer {posted} has lines, but is not there'

    latest = defaultdict(lambda: (0, OPENING))
    for account, version, _, amount, after in tables['entries']:
        if (version - 1, after - amount) != latest[account]: yield 'Atomic', f'line {version} of account {account} follows {latest[account]}'
        latest[account] = version, after
    for account, amount, version in tables['accounts']:
        if account >= FIRST_CUSTOMER and amount != OPENING + gains[account]: yield 'Atomic', f'account {account} has {amount}'
        if account in latest and (version, amount) != latest[account]: yield 'Atomic', f'account {account} differs from its last line'
    if sum(amount - OPENING for _, amount, _ in tables['accounts']): yield 'Atomic', 'money was made or lost'

    for posted, count in Counter(posted for posted, _ in tables['messages']).items():
        if count > 1 or not posted: yield 'Queue', f'transfer {posted} has {count} messages'
    announced = {request for request in requests if request in sent and sent[request]['style'] == 'outbox'}
    for request in announced ^ {request for _, request in tables['messages'] if request}: yield 'Queue', f'the message of {request} is amiss'


def check_reads(record):
    tables, sent = record.final, {operation['id']: operation for operation in record.all('transfer')}
    posted_by = {posted: sent[request] for posted, request, *_ in tables['transfers'] if request in sent}
    yield from check_order([(operation, posted) for posted, operation in posted_by.items()])

    lines, known = {}, defaultdict(list)
    for account, version, posted, _, after in tables['entries']:
        lines[account, version] = after, (writer := posted_by.get(posted))
        if writer and writer['outcome'] == 'ok': known[account].append((writer['end'], version))
    for read in record.ok('balance'): known[read['account']].append((read['end'], read['row'][0]))
    known = {account: Highest(pairs) for account, pairs in known.items()}
    for read in record.ok('balance'):
        version, amount, line = read['row']
        if version < (least := known[read['account']].before(read['begin'])): yield 'Fresh', f'{read} should see version {least}'
        after, writer = lines.get((read['account'], version), (None if version else OPENING, None))
        if after != amount or writer and writer['begin'] > read['end']: yield 'NoDirtyRead', f'{read} saw what was not committed'
        if line != version: yield 'Consistent', f'{read} saw two moments'
    for read in record.ok('total'):
        if read['total'] != OPENING * len(tables['accounts']): yield 'Consistent', f'{read} saw part of a transfer'
