"""A transfer as data: its tables, its steps, and what it must do to the books.

In SQL here, `@` stands for the run's schema, and `:name` for one of a transfer's values.
"""

import random
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field, replace

ACCOUNTS, TOTALS, OLD_KEYS, OPENING_BALANCE = 4000, 8, 1000, 10**9
Values = dict[str, int | str]
Books = Counter[tuple[str, int]]
"""What has been added, by table and key."""


@dataclass(frozen=True)
class Step:
    name: str
    sql: str
    adds: tuple[tuple[str, str, str], ...] = ()
    """The table, and the names of the key and of the amount, which may have a minus before it."""
    when: str = ""
    """Like the next two, this names a value that is true in some transfers."""
    fails: str = ""
    misses: str = ""
    """It then finds no row to write."""
    otherwise: str = ""
    """What a function does after a miss. A client that waits for each answer rolls back."""


OPEN, CLOSE = Step("open", "SAVEPOINT attempt"), Step("close", "RELEASE attempt")
"""Around steps whose errors are caught: by a handler in a function, and else by a savepoint."""
UNDO, ROLLBACK = Step("undo", "ROLLBACK TO attempt"), Step("rollback", "ROLLBACK")


def addition(name: str, table: str, key: str, amount: str) -> Step:
    sign = "-" if amount.startswith("-") else "+"
    sql = f"UPDATE @{table} SET balance = balance {sign} :{amount.lstrip('-')} WHERE id = :{key}"
    return Step(name, sql, ((table, key, amount),))


@dataclass
class Tables:
    balance: str = "bigint"
    id: str = "bigserial PRIMARY KEY"
    accounts_end: str = ""
    transfers_end: str = ""
    more: list[str] = field(default_factory=list)

    def script(self) -> list[str]:
        partitions = [
            f"CREATE TABLE @{table}_{part} PARTITION OF @{table} FOR VALUES WITH (MODULUS 2, REMAINDER {part})"
            for table, end in (("accounts", self.accounts_end), ("transfers", self.transfers_end))
            for part in range(2 * bool(end))
        ]
        columns = f"id bigint PRIMARY KEY, number bigint, balance {self.balance} NOT NULL CHECK (balance >= 0)"
        columns += ", uses bigint NOT NULL DEFAULT 0, touched timestamptz"
        opening = f"SELECT n, n, {OPENING_BALANCE} FROM generate_series"
        return [
            f"CREATE TABLE @accounts ({columns}) {self.accounts_end}",
            f"CREATE TABLE @totals ({columns})",
            f"""CREATE TABLE @transfers (id {self.id}, reference bigint NOT NULL, lane bigint NOT NULL,
                payer bigint, payee bigint, hot bigint, amount bigint, at timestamptz) {self.transfers_end}""",
            *partitions,
            "CREATE TABLE @entries (id bigserial PRIMARY KEY, transfer bigint, amount bigint)",
            "CREATE TABLE @requests (key bigint PRIMARY KEY)",
            "CREATE TABLE @tariffs (id bigint PRIMARY KEY, fee bigint NOT NULL)",
            f"INSERT INTO @accounts {opening}(1, {ACCOUNTS}) n",
            f"INSERT INTO @totals {opening}(1, {TOTALS}) n",
            f"INSERT INTO @requests SELECT generate_series(1, {OLD_KEYS})",
            "INSERT INTO @tariffs SELECT n, n FROM generate_series(1, 9) n",
            *self.more,
            "ANALYZE @accounts",
        ]


@dataclass
class Course:
    """How one transfer must go."""

    steps: list[Step] = field(default_factory=list)
    """Those that a client sends, if it sends them itself."""
    books: Books = field(default_factory=Counter)
    is_recorded: bool = False
    is_refused: bool = False


@dataclass
class Design:
    """It begins as the tuned twin: a debit, a credit, a fee into the one hot row, and a record with a serial id."""

    style: str
    tables: Tables = field(default_factory=Tables)
    steps: list[Step] = field(
        default_factory=lambda: [
            addition("debit", "accounts", "payer", "-debit"),
            addition("credit", "accounts", "payee", "amount"),
            addition("fee", "totals", "hot", "fee"),
            Step(
                "record",
                "INSERT INTO @transfers (reference, lane, payer, payee, hot, amount) "
                "VALUES (:reference, :lane, :payer, :payee, :hot, :fee)",
            ),
        ]
    )
    manners: set[str] = field(default_factory=set)
    """How its client writes and sends the statements."""
    settings: list[str] = field(default_factory=list)
    chances: dict[str, float] = field(default_factory=dict)
    changes: list[Callable[[Values], Values]] = field(default_factory=list)
    has_ordered_ids: bool = True
    disturbance: str = ""

    def place_of(self, name: str) -> int:
        return [step.name for step in self.steps].index(name)

    def step(self, name: str) -> Step:
        return self.steps[self.place_of(name)]

    def put(self, step: Step) -> None:
        self.steps[self.place_of(step.name)] = step

    def rewrite(self, name: str, old: str, new: str) -> None:
        self.put(replace(self.step(name), sql=self.step(name).sql.replace(old, new, 1)))

    def extend(self, name: str, more: str) -> None:
        self.put(replace(self.step(name), sql=f"{self.step(name).sql} {more}"))

    def add_after(self, name: str, step: Step) -> None:
        self.steps.insert(self.place_of(name) + 1, step)

    def move(self, name: str, place: int) -> None:
        self.steps.insert(place, self.steps.pop(self.place_of(name)))

    def protect(self, name: str) -> None:
        place = self.place_of(name)
        self.steps[place : place + 1] = OPEN, self.steps[place], CLOSE

    def draw(self, reference: int) -> Values:
        """Payers and payees are apart, so that PostgreSQL meets no deadlock among them."""
        payer, payee = random.randint(2, ACCOUNTS // 2), random.randint(ACCOUNTS // 2 + 1, ACCOUNTS)
        amount, fee = random.randint(10, 500), random.randint(1, 9)
        values: Values = {"reference": reference, "key": OLD_KEYS + reference, "payer": payer, "payee": payee}
        values |= {"amount": amount, "fee": fee, "debit": amount + fee, "hot": 1, "second": 2, "third": 3, "one": 1}
        values |= {name: random.random() < chance for name, chance in self.chances.items()}
        for change in self.changes:
            values |= change(values)
        return values | {"lane": self.lane(values)}

    def lane(self, values: Values) -> int | str:
        """The hot row under whose lock the id is drawn, or else 0. Those of one lane must commit in order."""
        names = [step.name for step in self.steps if not step.when or values[step.when]]
        is_ordered = self.has_ordered_ids and "fee" in names[: names.index("record")]
        return values["hot"] if is_ordered else 0

    def course(self, values: Values, heeds_misses: bool) -> Course:
        course, saved, is_skipping = Course(), None, False
        for step in self.steps:
            if step is CLOSE:
                course.steps += [UNDO] * is_skipping + [CLOSE]
                saved, is_skipping = None, False
            elif not is_skipping and (not step.when or values[step.when]):
                course.steps.append(step)
                if step is OPEN:
                    saved = course.books.copy(), course.is_recorded
                elif values.get(step.fails) and saved:
                    (course.books, course.is_recorded), is_skipping = saved, True
                elif values.get(step.fails) or (values.get(step.misses) and step.otherwise and heeds_misses):
                    return Course(course.steps, is_refused=True)
                elif not values.get(step.misses):
                    course.is_recorded |= step.name == "record"
                    for table, key, amount in step.adds:
                        sign = -1 if amount.startswith("-") else 1
                        course.books[table, int(values[key])] += sign * int(values[amount.lstrip("-")])
        return course
