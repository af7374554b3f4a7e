"""Ways to doctor a record that keeps every promise, each of which the checker must catch under the right promise."""
import copy, functools

import checker
from record import Record
from workloads import payday

LIES = []


def lie(promise):
    def register(tell):
        LIES.append((promise, tell))
        return tell
    return register


def last(record, kind, **fields):
    return next(it for it in reversed(record.ok(kind)) if all(it[name] == value for name, value in fields.items()))


def later(record, kind, **fields):
    "Adds a copy of a successful operation, which comes after all others."
    moment = max(it['end'] for it in record.operations) + 1
    operation = dict(copy.deepcopy(last(record, kind)), id=1, begin=moment, end=moment + 1) | fields
    record.operations.append(operation)
    record.kinds[kind].append(operation)
    return operation


def copy_of_the_books(record, promise, **bounds):
    record.books.append(dict(name='a copy', promise=promise, is_copy=not bounds, tables=copy.deepcopy(record.final), **bounds))
    return record.books[-1]['tables']


def read_at_standby(record, kind, **fields): record.kinds[f'standby-{kind}'].append(dict(last(record, kind), **fields))


def add_payday(record):
    "A payday of two transfers of 5, one with a fee of 1, which the caller then spoils."
    run = dict(count=2, unknown=0, audit='ok', errors={}, longest_wait_ms=[1], timeline=[dict(transfers=2, ended=0)])
    record.paydays.append(run)
    record.final.update({'payday-accounts': [[1, 1, -11], [2, 1, 10]], 'payday-debits': [[1, 2, 3, 11, 1, 0]],
                         'payday-credits': [[2, 10]], 'payday-totals': [[1, 0]]})
    for kind, fields in zip(payday.KINDS, [dict(total=2 * payday.OPENING), dict(seen=1)]):
        record.kinds[kind].append(dict(kind=kind, outcome='ok', begin=0, end=1, **fields))
    assert not checker.check(record)
    return run


def payday_lie(promise): return lambda tell: lie(promise)(functools.wraps(tell)(lambda record: tell(record, add_payday(record))))


for kind in ['transfer', 'batch', 'call', 'add-shelf', 'move', 'import', 'enqueue', 'publish', 'notify', 'raise']:
    def acknowledged_but_lost(record, kind=kind): later(record, kind)
    def told_to_retry_but_committed(record, kind=kind): last(record, kind).update(outcome='failed', state='40001')
    for promise, tell in ('Durable', acknowledged_but_lost), ('RetryIsSafe', told_to_retry_but_committed):
        tell.__name__ += f'_{kind}'
        lie(promise)(tell)

@lie('Durable')
def surge_is_lost(record): record.surges.append(dict(amount=9999, acknowledged=1, end=0))
@lie('Durable')
def power_cut_loses_a_row(record): copy_of_the_books(record, 'Durable')['events'].pop()
@lie('Atomic')
def cent_is_made(record): record.final['accounts'][4][1] += 1
@lie('Atomic')
def line_is_lost(record): record.final['entries'].pop()
@lie('Atomic')
def running_balance_is_wrong(record): record.final['entries'][0][4] += 1
@lie('Atomic')
def rolled_back_write_commits(record): record.final['lanes'].append([0, -1, 1])
@lie('Atomic')
def step_is_skipped(record): record.final['steps'].pop(0)
@lie('Atomic')
def coin_is_in_two_partitions(record): record.final['coins'].append([1, 0])
@lie('Atomic')
def update_is_lost(record): record.final['counter'][0][0] -= 1
@lie('Atomic')
def default_is_lost(record): record.final['parted_imports'][0][3] -= 1
@lie('Atomic')
def limit_is_passed(record): record.final['limits'][0][1] = 125
@lie('Consistent')
def index_lacks_a_line(record): last(record, 'imported')['lines'] -= 1
@lie('Fresh')
def stale_balance(record): later(record, 'balance', account=1, row=[0, 10**9, 0])
@lie('Fresh')
def stale_counter(record): later(record, 'counter', seen=record.final['counter'][0][0] - 1)
@lie('Fresh')
def stale_lane(record): later(record, 'lane', seen=0, row=[0, 0, 50])
@lie('NoDirtyRead')
def balance_that_never_was(record): last(record, 'balance')['row'][1] += 1
@lie('NoDirtyRead')
def counter_is_ahead(record): later(record, 'counter', seen=record.final['counter'][0][0] + 1)
@lie('Consistent')
def half_a_transfer(record): last(record, 'total')['total'] -= 1
@lie('Consistent')
def function_sees_a_later_line(record): last(record, 'balance')['row'][2] += 1
@lie('Consistent')
def half_a_batch(record): last(record, 'lane')['row'][1] += 1
@lie('Consistent')
def batch_misses_its_own_row(record): last(record, 'batch')['own'][2] -= 1
@lie('Consistent')
def partition_is_missed(record): last(record, 'coins')['row'][0] -= 1
@lie('Serializable')
def write_skew(record): last(record, 'guard')['on_duty'] = 0
@lie('Ordered')
def sequence_goes_back(record): later(record, 'draw', value=0)
@lie('Ordered')
def value_is_drawn_twice(record): record.ok('draw')[0]['value'] = record.ok('draw')[1]['value']
@lie('Queue')
def job_is_taken_twice(record): record.final['worked'].append(record.final['worked'][0])
@lie('Queue')
def message_is_lost(record): record.final['messages'].pop()
@lie('Outbox')
def event_is_skipped(record): next(it for it in record.ok('consume') if it['ids'])['ids'].pop()
@lie('Notified')
def notification_is_missed(record): later(record, 'listen', first=0, last=3, heard=[1, 3])
@lie('Notified')
def notifications_change_places(record): later(record, 'listen', first=0, last=3, heard=[1, 3, 2])
@lie('Lease')
def node_serves_without_a_lease(record):
    read = last(record, 'counter')
    record.faults.append(dict(name='a cut', begin=read['begin'] - 3, end=read['end'] + 1, leaseless=[read['node']]))
@lie('KnownErrors')
def internal_error(record): later(record, 'draw', outcome='failed', state='XX000')
@lie('KnownErrors')
def timeout_that_was_not_set(record): later(record, 'draw', outcome='failed', state='57014', setting='lock_timeout=5')
@lie('KnownErrors')
def full_without_a_full_disk(record): later(record, 'draw', outcome='failed', state='53100')
@lie('KnownErrors')
def read_fails_on_full_disks(record):
    read = later(record, 'counter', outcome='failed', state='53100')
    record.faults.append(dict(name='full disks', start=read['begin'], mended=read['end'], disks_full=True))
@lie('Live')
def request_hangs(record): later(record, 'draw', outcome='unknown', state='hung')
@lie('Live')
def no_node_serves(record): record.faults.append(dict(name='a cut', served=False))
@lie('Live')
def books_are_not_read(record): record.books.clear()
@lie('Backup')
def restore_lacks_a_row(record): copy_of_the_books(record, 'Backup')['shelves'].pop()
@lie('Backup')
def restore_has_later_commits(record): copy_of_the_books(record, 'Backup', whole_until=0, nothing_after=last(record, 'transfer')['begin'] - 0.001)
@lie('Standby')
def promoted_standby_lacks_a_commit(record): copy_of_the_books(record, 'Standby', whole_until=float('inf'))['events'].pop()
@lie('Standby')
def standby_shows_half_a_transfer(record): read_at_standby(record, 'total', total=1)
@payday_lie('Durable')
def payday_is_short(record, run): run['count'] += 1
@payday_lie('Durable')
def payday_has_other_transfers(record, run): run['audit'] = ['stored transfers equal acknowledged ones']
@payday_lie('RetryIsSafe')
def payday_is_doubled(record, run): run['count'] -= 1
@payday_lie('Atomic')
def payday_credits_another_account(record, run): record.final['payday-credits'][0][0] = 1
@payday_lie('Atomic')
def payday_loses_a_fee(record, run): record.final['payday-totals'][0][0] += 1
@payday_lie('Consistent')
def payday_is_seen_in_part(record, run): last(record, 'payday-total')['total'] -= 1
@payday_lie('Fresh')
def payday_fees_fall(record, run): later(record, 'payday-fees', seen=0)
@payday_lie('NoDirtyRead')
def payday_fees_are_ahead(record, run): later(record, 'payday-fees', seen=2)
@payday_lie('KnownErrors')
def payday_gets_an_internal_error(record, run): run['errors'] = {'XX000': 1}
@payday_lie('Live')
def payday_hangs(record, run): run['longest_wait_ms'].append(90_000)
@payday_lie('Standby')
def standby_lacks_some_of_payday(record, run): copy_of_the_books(record, 'Standby', whole_until=1)['payday-debits'][0][1] -= 1


def all_are_caught(lines):
    if broken := checker.check(Record(lines)):
        print(f'the record breaks {list(broken)} before any lie')
        return False
    missed = [f'no lie for {promise}' for promise in checker.PROMISES if promise not in dict(LIES)]
    for promise, tell in LIES:
        tell(record := Record(lines))
        if promise not in checker.check(record): missed.append(f'{tell.__name__} was not caught as {promise}')
    for failure in missed: print(failure)
    print(f'doctored-records: {len(LIES) - len(missed)} passed, {len(missed)} failed')
    return not missed
