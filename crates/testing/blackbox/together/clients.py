"""The clients, which write what they send and get back into one record."""

import itertools
import random
import threading
import time
from collections.abc import Callable
from typing import Any, TypeAlias

import psycopg

Event = dict[str, Any]
Connection: TypeAlias = psycopg.Connection[tuple[Any, ...]]
# The payer, the payee, the span and the amount.
Deed = tuple[int, int, int, int]

ACCOUNTS = 8000
NO_DEED = (0, 0, 0, 0)


def connect(port: int) -> Connection:
    return psycopg.connect(
        host="127.0.0.1", port=port, user="tidepool", dbname="tidepool", autocommit=True, connect_timeout=10
    )


def rows(link: Connection, sql: str) -> list[tuple[Any, ...]]:
    cursor = link.execute(sql.encode(), prepare=False)
    return cursor.fetchall() if cursor.description else []


def ask(port: int, sql: str) -> list[tuple[Any, ...]]:
    with connect(port) as link:
        return rows(link, sql)


def transfer(link: Connection) -> Deed:
    payer, payee = sorted(random.sample(range(random.choice([8, ACCOUNTS, ACCOUNTS])), 2))
    amount = random.randint(-99, 99)
    tag = random.choice(["", f", tag = {random.getrandbits(40)}"])
    legs = f"(VALUES ({payer}, {-amount}), ({payee}, {amount})) legs (id, change)"
    spellings = [
        f"UPDATE accounts SET balance = balance - {amount}{tag} WHERE id = {payer};"
        f"UPDATE accounts SET balance = balance + {amount} WHERE id = {payee}",
        f"UPDATE accounts SET balance = balance + change{tag} FROM {legs} WHERE accounts.id = legs.id",
        f"WITH old AS (SELECT id, balance FROM accounts WHERE id IN ({payer}, {payee}) ORDER BY id FOR UPDATE) "
        f"UPDATE accounts SET balance = old.balance + change{tag} FROM old JOIN {legs} USING (id) "
        "WHERE accounts.id = old.id",
    ]
    rows(link, random.choice(spellings))
    return payer, payee, 1, amount


def sweep(link: Connection) -> Deed:
    span = random.choice([20, 200, 1500])
    payer = random.randrange(ACCOUNTS - 2 * span)
    change = f"CASE WHEN id < {payer + span} THEN -1 ELSE 1 END"
    rows(link, f"UPDATE accounts SET balance = balance + {change} WHERE id >= {payer} AND id < {payer + 2 * span}")
    return payer, payer + span, span, 1


def restock(link: Connection) -> Deed:
    """Changes one shelf in many ways, and stores the digest that its own model of the rows has."""
    shelf, size = random.randint(1, 3), random.choice([30, 30, 300, 3000])
    rows(link, f"SELECT FROM shelves WHERE id = {shelf} FOR NO KEY UPDATE")
    model = {key: (place, n) for key, place, n in rows(link, f"SELECT id, place, n FROM stock WHERE shelf = {shelf}")}
    for _ in range(random.randint(1, 4)):
        first, before = random.randint(1, size), dict(model)
        keys = range(first, first + size)
        series = f"generate_series({first}, {keys[-1]}) key"
        chosen = f"shelf = {shelf} AND id BETWEEN {first} AND {keys[-1]}"
        rows(link, "SAVEPOINT step")
        match random.randrange(5):
            case 0:
                upsert = "ON CONFLICT (shelf, id) DO UPDATE SET n = stock.n + 1"
                rows(link, f"INSERT INTO stock SELECT {shelf}, key, key, 1 FROM {series} {upsert}")
                model |= {key: (model[key][0], model[key][1] + 1) if key in model else (key, 1) for key in keys}
            case 1:
                arms = f"WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES ({shelf}, key, key, 2)"
                rows(link, f"MERGE INTO stock USING {series} ON shelf = {shelf} AND id = key {arms}")
                model = {key: model.get(key, (key, 2)) for key in model.keys() ^ set(keys)}
            case 2:
                rows(link, f"UPDATE stock SET place = -place, n = n + 3 WHERE {chosen}")
                model |= {key: (-place, n + 3) for key, (place, n) in model.items() if key in keys}
            case 3:
                rows(link, f"UPDATE stock SET id = -id WHERE {chosen}")
                rows(link, f"UPDATE stock SET id = -id, n = 4 WHERE shelf = {shelf} AND id < 0")
                model |= {key: (place, 4) for key, (place, _) in model.items() if key in keys}
            case _:
                rows(link, f"DELETE FROM stock WHERE {chosen}")
                with link.cursor().copy("COPY stock (shelf, id, place, n) FROM STDIN") as copy:
                    copy.write("".join(f"{shelf}\t{key}\t{key}\t5\n" for key in keys))
                model |= {key: (key, 5) for key in keys}
        if random.random() < 0.2:
            rows(link, "ROLLBACK TO step")
            model = before
    digest = sum(key * n + place for key, (place, n) in model.items())
    rows(link, f"UPDATE shelves SET digest = {digest} WHERE id = {shelf}")
    return NO_DEED


def obstruct(link: Connection) -> Deed:
    """Holds a row for longer than a worker waits, so that its leader takes pieces back."""
    row = f"shelf = {random.randint(1, 3)} AND id = {random.randint(1, 60)}"
    rows(link, f"UPDATE stock SET touches = touches + 1 WHERE {row}")
    time.sleep(random.random())
    return NO_DEED


def reload(link: Connection) -> Deed:
    size = random.choice([10, 1000, 20000])
    if random.random() < 0.3:
        rows(link, "UPDATE rates SET rate = rate + 1 WHERE abs(id) < 99; ALTER TABLE rates ALTER rate TYPE numeric")
        rows(link, "ALTER TABLE rates ALTER rate TYPE int; DELETE FROM rates WHERE abs(id) > 500")
        return NO_DEED
    rows(link, "TRUNCATE rates")
    with link.cursor().copy("COPY rates FROM STDIN") as copy:
        copy.write("".join(f"{key}\t{random.getrandbits(20)}\n" for key in range(-size, size + 1)))
    return NO_DEED


class Clients:
    def __init__(self, ports: list[int]) -> None:
        self.ports = ports
        self.record: list[Event] = []
        self.ending = threading.Event()
        self.numbers = itertools.count(1)
        self.newest_commit = 0

    def note(self, kind: str, **facts: object) -> None:
        self.record.append({"kind": kind, "time": round(time.time(), 3), **facts})

    def repeat(self, step: Callable[[Connection], object], pause: float, ports: list[int]) -> None:
        while not self.ending.wait(0.05):
            try:
                with connect(random.choice(ports)) as link:
                    while not self.ending.wait(2 * pause * random.random()):
                        step(link)
            except psycopg.Error as error:
                self.note("error", state=error.sqlstate, message=str(error)[:200])

    def transact(self, link: Connection, work: Callable[[Connection], Deed], stays_prepared: bool = False) -> int:
        number, outcome = next(self.numbers), "aborted"
        memory, forced = random.choice(["16MB", "16MB", "1kB", "64kB"]), random.choice(["on", "off"])
        has_two_phases = random.random() < (0.1 if work is transfer else 0.4)
        is_indexed = work is transfer and not has_two_phases or random.random() < 0.01
        try:
            rows(link, "BEGIN")
            if work is not transfer:
                rows(link, f"SET LOCAL tidepool.transaction_memory = '{memory}'")
                rows(link, f"SET LOCAL debug_parallel_query = {forced}")
            deed = ", ".join(map(str, [number, -number if is_indexed else "NULL", *work(link)]))
            rows(link, f"INSERT INTO deeds VALUES ({deed})")
            outcome = "unknown"
            if stays_prepared:
                rows(link, f"PREPARE TRANSACTION '{number}'")
                outcome = "committed"
            elif has_two_phases:
                outcome = self.commit_in_two_phases(link, number)
            else:
                rows(link, "COMMIT")
                outcome = "committed"
        except psycopg.Error as error:
            outcome = outcome if error.sqlstate in (None, "08007", "57P01") else "aborted"
            raise
        finally:
            self.newest_commit = number if outcome == "committed" and is_indexed else self.newest_commit
            self.note("transaction", number=number, work=work.__name__, outcome=outcome)
        return number

    def commit_in_two_phases(self, link: Connection, number: int) -> str:
        try:
            rows(link, f"PREPARE TRANSACTION '{number}'")
        except psycopg.Error:
            self.decide(f"ROLLBACK PREPARED '{number}'")
            raise
        if random.random() < 0.2:
            time.sleep(random.random() ** 4)
            self.probe(random.choice(self.ports), number)
        decision = "COMMIT" if random.random() < 0.8 else "ROLLBACK"
        self.note("decision", number=number, answers=self.decide(f"{decision} PREPARED '{number}'"))
        return "committed" if decision == "COMMIT" else "aborted"

    def probe(self, port: int, number: int) -> None:
        """Tries to take a key that a prepared transaction has inserted."""
        state: str | None = "00000"
        try:
            ask(port, f"BEGIN; SET lock_timeout = 20; INSERT INTO deeds VALUES ({number}) RETURNING id; ROLLBACK")
        except psycopg.Error as error:
            state = error.sqlstate
        self.note("probe", number=number, port=port, state=state)

    def decide(self, sql: str) -> list[str | None]:
        answers: list[str | None] = []
        while not answers or answers[-1] not in ("00000", "42704"):
            try:
                link = connect(random.choice(self.ports))
            except psycopg.Error:
                time.sleep(0.1)
                continue
            try:
                rows(link, sql)
                answers.append("00000")
            except psycopg.Error as error:
                answers.append(error.sqlstate)
            link.close()
        return answers

    def look_up(self, link: Connection) -> None:
        if number := self.newest_commit:
            found = rows(link, f"SELECT id FROM deeds WHERE reference = {-number}")
            self.note("lookup", number=number, found=[key for (key,) in found])

    def report(self, site: str, link: Connection) -> None:
        rows(link, f"SET debug_parallel_query = {random.choice(['on', 'off'])}")
        self.note("report", site=site, flaws=rows(link, "TABLE flaws")[0])

    def migrate(self, link: Connection) -> None:
        table, column = random.choice([("accounts", "balance"), ("stock_rest", "place"), ("deeds_0", "payer")])
        online = random.choice(["CONCURRENTLY", "CONCURRENTLY", ""])
        steps = [
            [f"DROP INDEX {online} IF EXISTS passing", f"CREATE INDEX {online} passing ON {table} ({column})"],
            ["ALTER TABLE accounts DROP IF EXISTS extra", "ALTER TABLE accounts ADD extra int"],
        ]
        for sql in random.choice(steps):
            rows(link, sql)
            self.note("migration", sql=sql)
