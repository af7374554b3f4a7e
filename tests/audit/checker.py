"""Holds a record against each promise. It knows nothing of tidepool but what the documents say."""
from collections import Counter, defaultdict

from workloads import WORKLOADS, payday, standby

PROMISES = {
    'Durable': 'an acknowledged commit survives',
    'Atomic': 'a transaction happens whole and once, less what it rolled back, and no update is lost',
    'RetryIsSafe': 'what a client was told did not commit never does',
    'Fresh': 'a read sees every commit that was acknowledged, or seen, before it began',
    'NoDirtyRead': 'a read sees nothing that has not committed',
    'Consistent': 'a statement or snapshot sees one moment, in tables, indexes, partitions and STABLE functions alike',
    'Serializable': 'there is no write skew under SERIALIZABLE',
    'Ordered': 'a later nextval gives a later value, on whichever node',
    'Queue': 'SKIP LOCKED gives each job to one worker',
    'Outbox': "no commit appears below a snapshot's xmin",
    'Notified': 'a listener hears each commit once and in order, or is disconnected',
    'Lease': 'a node that reaches no quorum of stores stops serving',
    'KnownErrors': 'clients get only the documented errors',
    'Live': 'the rest go on through a fault, all resume after it, and nothing hangs or crashes',
    'Backup': 'a restore gives the state of the moment that it names',
    'Standby': 'a standby shows only states that the first site had, and a promoted one has what `promote` says',
}
# The design allows a lease 2 s at most.
LEASE_SECONDS = 2
ALWAYS_ALLOWED = {'40001', '40P01', '57P03', '08007', '57P01', 'lost', 'hung'}
TIMEOUTS = {'statement_timeout': '57014', 'lock_timeout': '55P03'}
# These go on when the disks are full.
READS = {'balance', 'total', 'lane', 'coins', 'imported', 'consume', 'listen', 'counter', *payday.KINDS}


def check(record):
    "The evidence against each broken promise."
    broken = defaultdict(list)
    for promise, evidence in violations(record): broken[promise].append(evidence)
    return broken


def violations(record):
    for event in record.events: yield event['promise'], event['evidence']
    yield from check_errors(record)
    yield from check_faults(record)
    if not any(books['name'] == 'final' for books in record.books):
        yield 'Live', 'the books were not read, so most promises are unchecked'
        return
    for workload in WORKLOADS:
        for kind in workload.KINDS:
            if not record.ok(kind): yield 'Live', f'no {kind} ever succeeded'
        yield from workload.check_reads(record)
    yield from standby.check_reads(record)
    yield from payday.check_reads(record)
    inherited = set()
    for books in sorted(record.books, key=lambda books: books['name'] != 'final'):
        if books['tables'] is None: continue
        if books['is_copy']:
            differing = [name for name, rows in books['tables'].items() if rows != record.final[name]]
            if differing: yield books['promise'], f"{books['name']} differs from the final books in {differing}"
        for workload in [*WORKLOADS, payday]:
            for promise, evidence in workload.check_books(record, books):
                # A copy is not to blame for what the first site did wrong.
                if books['name'] == 'final': inherited.add(evidence)
                elif evidence in inherited: continue
                yield books['promise'] or promise, f"in {books['name']}: {evidence}"


def check_errors(record):
    full = [(fault['start'], fault['mended'] + 1) for fault in record.faults if fault.get('disks_full')]
    for operation in record.operations:
        state = operation.get('state')
        if state == 'hung': yield 'Live', f'no answer to {operation}'
        if state is None or state in ALWAYS_ALLOWED or state in operation.get('provokes', ()): continue
        if state == TIMEOUTS.get(operation.get('setting', '').partition('=')[0]): continue
        met_full_disks = any(operation['end'] > start and operation['begin'] < end for start, end in full)
        if state == '53100' and met_full_disks and operation['kind'] not in READS: continue
        yield 'KnownErrors', str(operation)


def check_faults(record):
    for fault in record.faults:
        if fault.get('served') is False: yield 'Live', f'no node served during {fault}'
        leaseless = set(fault.get('leaseless', ()))
        for operation in record.operations if leaseless else ():
            is_within = fault['begin'] + LEASE_SECONDS < operation['begin'] and operation['end'] < fault['end']
            if is_within and operation['node'] in leaseless and operation['outcome'] == 'ok':
                yield 'Lease', f"{operation} during {fault['name']}"


def figures(record):
    "What the run reached, by which to judge what its verdict is worth."
    lines = [f'{len(record.operations):,} operations, {len(record.faults)} faults, '
             f"{sum(surge['acknowledged'] for surge in record.surges):,} transfers in surges; "
             f"books: {', '.join(books['name'] for books in record.books)}"]
    for kind, operations in sorted(record.kinds.items()):
        states = Counter(operation.get('state', 'ok') for operation in operations)
        longest = max((operation['end'] - operation['begin'] for operation in operations), default=0)
        lines.append(f'  {kind:15} longest {longest:5.1f} s  ' + ', '.join(f'{count:,} {state}' for state, count in states.most_common()))
    return '\n'.join([*lines, *payday.figures(record)])
