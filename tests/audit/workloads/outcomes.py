"""Checks that several workloads share."""
import bisect, math
from collections import Counter

from record import Highest


def check_outcomes(operations, ids, books):
    "`ids` are those of the operations whose rows the books have."
    counts = Counter(ids)
    whole_until, nothing_after = books.get('whole_until', math.inf), books.get('nothing_after', math.inf)
    for operation in operations:
        count = counts.pop(operation['id'], 0)
        if count > 1: yield 'Atomic', f'{operation} happened {count} times'
        if not count and operation['outcome'] == 'ok' and operation['end'] < whole_until: yield 'Durable', f'{operation} is missing'
        if count and operation['outcome'] == 'failed': yield 'RetryIsSafe', f'{operation} happened'
        if count and operation['begin'] > nothing_after: yield 'NoDirtyRead', f'{operation} began after {nothing_after}'
    for stray in counts: yield 'Atomic', f'no client sent {stray}'


def check_count(reads, writes, committed):
    "Each read's `seen` is a count of the writes, of which those in `committed` are in the books."
    acknowledged = sorted(write['end'] for write in writes if write['outcome'] == 'ok')
    begun = sorted(write['begin'] for write in writes if write['id'] in committed)
    earlier = Highest((read['end'], read['seen']) for read in reads)
    for read in reads:
        least = max(bisect.bisect_left(acknowledged, read['begin']), earlier.before(read['begin']))
        if read['seen'] < least: yield 'Fresh', f'{read} should see {least}'
        most = bisect.bisect_right(begun, read['end'])
        if read['seen'] > most: yield 'NoDirtyRead', f'{read} can see only {most}'


def check_order(draws):
    "Each draw is an operation, and the value that it drew."
    earlier = Highest((operation['end'], value) for operation, value in draws if operation['outcome'] == 'ok')
    for operation, value in draws:
        if value <= earlier.before(operation['begin']): yield 'Ordered', f"{operation} drew {value} after {earlier.before(operation['begin'])}"
    for value, count in Counter(value for _, value in draws).items():
        if count > 1: yield 'Ordered', f'{value} was drawn {count} times'
