"""What the clients sent and were told, and whether the tables agree with it."""

from bisect import bisect_right
from collections import Counter, defaultdict

from ..wire import Connection
from .design import OPENING_BALANCE, Books, Course


class Ledger:
    def __init__(self, schema: str) -> None:
        self.schema = schema
        self.answered: dict[int, Course] = {}
        self.in_doubt: dict[int, Course] = {}
        self.sightings: list[tuple[int, int, int]] = []
        """A lane, and how many of its transfers one snapshot had, with their highest id."""
        self.wrong: list[str] = []

    async def look(self, connection: Connection) -> None:
        lanes = f"SELECT lane, count(*), max(id::text::bigint) FROM {self.schema}.transfers WHERE lane > 0 GROUP BY 1"
        self.sightings += [(int(lane), int(count), int(last)) for lane, count, last in await connection.rows(lanes)]

    async def audit(self, connection: Connection, has_clock_times: bool) -> list[str]:
        columns = "reference, lane, id, extract(epoch FROM at)"
        records = await connection.rows(f"SELECT {columns} FROM {self.schema}.transfers ORDER BY id")
        stored = Counter(int(reference) for reference, *_ in records)
        expected = {reference for reference, course in self.answered.items() if course.is_recorded}
        for count, complaint in (
            (len(records) - len(stored), "transfers are stored twice"),
            (len(expected - stored.keys()), "acknowledged transfers are missing"),
            (len(stored.keys() - expected - self.in_doubt.keys()), "refused transfers are stored"),
            (await self.wrong_balances(connection, set(stored)), "balances are wrong"),
            (self.overtakings(records), "snapshots had an id without an earlier one of its hot row"),
            (times_out_of_order(records) if has_clock_times else 0, "times are not in the order of their ids"),
        ):
            self.wrong += [f"{count} {complaint}"] * bool(count)
        return list(dict.fromkeys(self.wrong))

    async def wrong_balances(self, connection: Connection, stored: set[int]) -> int:
        books: Books = Counter()
        for course in *self.answered.values(), *(self.in_doubt[it] for it in stored & self.in_doubt.keys()):
            books.update(course.books)
        count = 0
        for table in "accounts", "totals":
            rows = await connection.rows(f"SELECT id, balance::bigint FROM {self.schema}.{table}")
            count += sum(int(balance) != OPENING_BALANCE + books[table, int(key)] for key, balance in rows)
        return count

    def overtakings(self, records: list[list[str]]) -> int:
        ids = defaultdict(list)
        for _, lane, key, _ in records:
            if int(lane):
                ids[int(lane)].append(int(key))
        return sum(bisect_right(ids[lane], last) != count for lane, count, last in self.sightings)


def times_out_of_order(records: list[list[str]]) -> int:
    count, latest = 0, dict[str, float]()
    for _, lane, _, time in records:
        if int(lane):
            count += float(time) < latest.get(lane, 0.0)
            latest[lane] = float(time)
    return count
