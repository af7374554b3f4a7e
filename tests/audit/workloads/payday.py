"""Payday at full speed, in a database of its own. Only a run at the peak has it.

No client in Python is fast enough, so `tidepool workload run` posts the transfers. It keeps a fingerprint of each that was acknowledged
or left unknown, and compares those with the final books. The checks here need only its counts, and are made of every copy of the books.
"""
import math
from collections import Counter

from record import PATIENCE, Highest

OPENING = 10**10
KINDS = ['payday-total', 'payday-fees']

# The books are too large to keep, so they are summed by the remainder of the account.
BOOKS = {
    'payday-accounts': f'select id % 1009, count(*), sum(balance - {OPENING}) from accounts group by 1',
    'payday-debits': 'select src % 1009, count(*), sum(id), sum(amount + fee), sum(fee), sum(branch * amount) from transfers group by 1',
    'payday-credits': 'select dst % 1009, sum(amount) from transfers group by 1',
    'payday-totals': 'select (select sum(balance) from fee_accounts), (select sum(id * total) from branches)',
}


def total(client, connection):
    with client.operation('payday-total') as operation:
        operation['total'], = connection.numbers('select (select sum(balance) from accounts) + (select sum(balance) from fee_accounts)')


def fees(client, connection):
    "These are the hottest rows, and they only grow."
    with client.operation('payday-fees') as operation:
        operation['seen'], = connection.numbers('select sum(balance) from fee_accounts')


ROLES = [(total, 1, 3), (fees, 4, 0.05)]


def check_books(record, books):
    tables = books['tables']
    for run in record.paydays:
        count, _, _, charged, turnover = (sum(row[column] for row in tables['payday-debits']) for column in range(1, 6))
        if 'whole_until' in books: least = sum(second['transfers'] for second in run['timeline'] if second['ended'] < books['whole_until'])
        else: least = run['count']
        if count < least: yield 'Durable', f'payday has {count} transfers of {least}'
        # The counts leave out the transfers of a payroll.
        most = math.inf if 'payrolls' in run else run['count'] + run['unknown']
        if count > most: yield 'RetryIsSafe', f'payday has {count} transfers, where at most {most} may have committed'
        gains = Counter(dict(tables['payday-credits']))
        gains.subtract({row[0]: row[3] for row in tables['payday-debits']})
        for remainder, _, gained in tables['payday-accounts']:
            if gained != gains[remainder]: yield 'Atomic', f"payday's accounts of remainder {remainder} gained {gained}, not {gains[remainder]}"
        if tables['payday-totals'] != [[charged, turnover]]: yield 'Atomic', f"payday's fees and branches have {tables['payday-totals']}"


def check_reads(record):
    for run in record.paydays:
        if run['audit'] != 'ok': yield 'Durable', f"payday's own audit denies that {run['audit']}"
        if max(run['longest_wait_ms']) >= PATIENCE * 1000: yield 'Live', f"payday's longest waits were {run['longest_wait_ms']} ms"
        for message, count in run['errors'].items():
            if '53100' in message and any(fault.get('disks_full') for fault in record.faults): continue
            yield 'KnownErrors', f'{count} transfers of payday got {message}'
        for kind in KINDS:
            if not record.ok(kind): yield 'Live', f'no {kind} ever succeeded'
        money = OPENING * sum(count for _, count, _ in record.final['payday-accounts'])
        for read in record.ok('payday-total'):
            if read['total'] != money: yield 'Consistent', f'{read} saw part of a transfer'
        earlier = Highest((read['end'], read['seen']) for read in record.ok('payday-fees'))
        for read in record.ok('payday-fees'):
            if read['seen'] < earlier.before(read['begin']): yield 'Fresh', f"{read} should see {earlier.before(read['begin'])}"
            if read['seen'] > record.final['payday-totals'][0][0]: yield 'NoDirtyRead', f'{read} saw more than was ever paid'


def figures(record):
    for run in record.paydays:
        yield (f"payday: {run['count']:,} acknowledged, {run['unknown']:,} unknown, {run['retries']:,} retries; "
               f"its best second had {max(second['transfers'] for second in run['timeline']):,}")
        for fault in record.faults:
            before = [second for second in run['timeline'] if second['ended'] < fault['start']][-1]
            waits = [second['max_ms'] for second in run['timeline'] if fault['start'] < second['ended'] < fault['mended'] + 1]
            yield (f"  {fault['name']:30} struck at {before['transfers']:7,} a second, p99 {before['p99_ms']:4.0f} ms; "
                   f'longest wait {max(waits, default=math.nan) / 1000:4.1f} s')
