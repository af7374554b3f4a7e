"""Readers at the standby. They may be behind, but must see states that the first site had."""
from functools import partial

from . import large, ledger, partitions

ROLES = [(partial(ledger.total, kind='standby-total', queries=ledger.TOTALS[:1]), 1, 0.2),
         (partial(large.read_lane, kind='standby-lane'), 1, 0.1),
         (partial(partitions.count, kind='standby-coins'), 1, 0.1)]


def check_reads(record):
    money = ledger.OPENING * len(record.final['accounts'])
    rules = {'standby-total': lambda read: read['total'] == money, 'standby-lane': large.is_whole, 'standby-coins': partitions.is_whole}
    for kind, is_whole in rules.items():
        for read in record.ok(kind):
            if not is_whole(read): yield 'Standby', f'the first site never had what {read} saw'
