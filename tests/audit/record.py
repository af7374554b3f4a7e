"""The record of a run: what clients sent and got back, the faults, and the books that were read afterwards."""
import bisect, itertools, json
from collections import defaultdict

PASSWORD = 'the-auditors-password'
# How long anything may take before it counts as a hang, in seconds.
PATIENCE = 90


class Record:
    """
    operation  kind, id, node, begin, end, outcome (ok, failed or unknown), perhaps state and message, and its own fields
    fault      name, begin, end, and what faults.py noted
    books      name, tables; has all that was acknowledged before `whole_until`, and nothing begun after `nothing_after`
    event      promise, evidence: what the audit itself saw go wrong, such as a crash
    surge      one run of pgbench: the amount of all its transfers, and how many were acknowledged
    payday     the summary of `tidepool workload run`, and when each second of its timeline had ended
    """
    PARTS = ('operation', 'fault', 'books', 'event', 'surge', 'payday')

    def __init__(self, lines):
        self.operations, self.faults, self.books, self.events, self.surges, self.paydays = parts = [[] for _ in self.PARTS]
        self.kinds = defaultdict(list)
        for line in lines:
            (part, entry), = json.loads(line).items()
            parts[self.PARTS.index(part)].append(entry)
        self.operations.sort(key=lambda operation: operation['begin'])
        for operation in self.operations: self.kinds[operation['kind']].append(operation)

    def all(self, kind): return self.kinds[kind]
    def ok(self, kind): return [operation for operation in self.kinds[kind] if operation['outcome'] == 'ok']

    @property
    def final(self): return next(books['tables'] for books in self.books if books['name'] == 'final')


def write(file, part, entry): file.write(json.dumps({part: entry}, separators=(',', ':')) + '\n')


class Highest:
    "Of some (time, value) pairs, the highest value before a given time."
    def __init__(self, pairs):
        pairs = sorted(pairs)
        self.times = [time for time, _ in pairs]
        self.values = list(itertools.accumulate((value for _, value in pairs), max))

    def before(self, time):
        count = bisect.bisect_left(self.times, time)
        return self.values[count - 1] if count else 0
