"""One spelling on one server, in a schema of its own, so that nothing which was learnt of another helps or harms it."""

import asyncio
import itertools
import os
import secrets
import signal
import time
from argparse import Namespace
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field

from .. import network, wire
from ..cases import BenchmarkError
from ..servers import Server, Tidepool
from .client import REFUSALS, RETRIED, Client, Speller
from .ledger import Ledger
from .spelling import designs, twin_of

DISTURBANCE_SECONDS, RECOVERY_SECONDS, LOOK_SECONDS, PATIENCE_SECONDS = 1, 3, 0.05, 60
READERS, SHARE_OF_DUPLICATES = 6, 0.2
LOST = (OSError, asyncio.IncompleteReadError)
OUTAGES = {"57P01", "57P03", "08007"}
COUNTERS = "ranked_draws lost_ranks early_commits followed_rows cascades stalled_offers glimpses withdrawals"
COUNTERS += " handovers deadlocks recoveries"


@dataclass
class Outcome:
    spelling: str
    server: str
    rate: float = 0
    """Answers a second, with the refusals that were due."""
    rate_before: float | None = None
    """Before its disturbance."""
    counters: dict[str, float] = field(default_factory=dict)
    """For each answer."""
    wrong: list[str] = field(default_factory=list)


class Run:
    def __init__(self, spelling: str, server: Server, options: Namespace) -> None:
        self.server, self.options, self.outcome = server, options, Outcome(spelling, server.label)
        self.schema = f"bank_{secrets.token_hex(4)}"
        self.spellers = [Speller(it, self.schema, f"pay{n}") for n, it in enumerate(designs(spelling))]
        self.ledger, self.references, self.counts = Ledger(self.schema), itertools.count(1), Counter[str]()
        self.is_over, self.has_outage, self.may_look = False, False, True
        self.begins_gently = options.gently or spelling == twin_of(spelling)

    def script(self) -> str:
        statements = [f"CREATE SCHEMA {self.schema}", *self.spellers[0].design.tables.script()]
        statements += [it for speller in self.spellers for it in speller.definitions()]
        for objects in "SCHEMA", "ALL TABLES IN SCHEMA", "ALL SEQUENCES IN SCHEMA":
            statements.append(f"GRANT ALL ON {objects} {self.schema} TO teller")
        return ";\n".join(statements).replace("@", f"{self.schema}.")

    async def connect(self, number: int, settings: list[str] | None = None) -> wire.Connection:
        endpoints, deadline = self.server.endpoints, time.monotonic() + PATIENCE_SECONDS
        for turn in itertools.count(number):
            try:
                connection = await wire.log_in(endpoints[turn % len(endpoints)], self.server.login)
                await connection.rows("; ".join(settings or []))
                break
            except (*LOST, BenchmarkError):
                if not self.has_outage or time.monotonic() > deadline:
                    raise
                await asyncio.sleep(0.1)
        return connection

    async def sql(self, script: str) -> None:
        connection = await self.connect(0)
        try:
            await connection.rows(script.replace("@", f"{self.schema}."))
        finally:
            connection.close()

    async def new_client(self, number: int) -> Client:
        speller = self.spellers[number // len(self.server.endpoints) % len(self.spellers)]
        return Client(speller, await self.connect(number, speller.settings()))

    async def keep_paying(self, number: int, client: Client) -> None:
        try:
            while not self.is_over:
                try:
                    await self.pay(client)
                except LOST:
                    if not self.has_outage:
                        raise
                    client.connection.close()
                    client = await self.new_client(number)
        finally:
            client.connection.close()

    async def pay(self, client: Client) -> None:
        reference = next(self.references)
        values = client.speller.design.draw(reference)
        self.ledger.in_doubt[reference] = course = client.speller.course(values)
        while (answer := await client.send(values, course)).state in RETRIED and not self.is_over:
            self.counts[answer.state] += 1
        if answer.state in OUTAGES:
            raise ConnectionError(answer.complaint)
        del self.ledger.in_doubt[reference]
        if not answer.state or (answer.state in REFUSALS and course.is_refused):
            self.ledger.answered[reference] = course
        elif answer.state not in RETRIED:
            self.ledger.wrong.append(f"a transfer got {answer.state} {answer.complaint}")

    async def keep_asking(self, number: int, sql: str, seconds: float) -> None:
        connection, deadline = await self.connect(number), time.monotonic() + seconds
        while time.monotonic() < deadline:
            await connection.ask(wire.query(sql.replace("@", f"{self.schema}.")))
        connection.close()

    async def keep_looking(self) -> None:
        while not self.is_over:
            connection = await self.connect(1)
            try:
                while not self.is_over:
                    if self.may_look:
                        await self.ledger.look(connection)
                    await asyncio.sleep(LOOK_SECONDS)
            except (*LOST, BenchmarkError):
                if not self.has_outage:
                    raise
            finally:
                connection.close()

    async def disturb(self, kind: str) -> None:
        """A process is paused or restarted only in tidepool."""
        server = self.server
        if kind == "lock":
            lock = "SELECT FROM @totals WHERE id = 1 FOR UPDATE"
            await self.sql(f"BEGIN; {lock}; SELECT pg_sleep({DISTURBANCE_SECONDS}); COMMIT")
        elif kind == "readers":
            read = "UPDATE @totals SET balance = balance + 0 WHERE id = 1 RETURNING balance"
            await asyncio.gather(*(self.keep_asking(it, read, DISTURBANCE_SECONDS) for it in range(READERS)))
        elif kind == "ddl":
            await self.sql("ALTER TABLE @transfers ADD remark text")
        elif kind == "duplicates":
            chances = [it.design.chances for it in self.spellers if it.design.disturbance == kind]
            for share, seconds in (SHARE_OF_DUPLICATES, DISTURBANCE_SECONDS), (0, 0):
                for it in chances:
                    it["is_repeated"] = share
                await asyncio.sleep(seconds)
        elif isinstance(server, Tidepool):
            self.has_outage = True
            if kind == "pause":
                os.kill(pid := server.having_role("node")[-1]["pid"], signal.SIGSTOP)
                try:
                    await asyncio.sleep(DISTURBANCE_SECONDS)
                finally:
                    os.kill(pid, signal.SIGCONT)
            else:
                with network.undelayed():
                    await asyncio.to_thread(server.stop)
                    await asyncio.to_thread(server.revive)

    async def totals(self) -> Counter[str]:
        metrics, totals = await asyncio.to_thread(self.server.metrics), Counter[str]()
        for (_, _, name), value in metrics.items():
            if (short := name.removesuffix("_total")) in COUNTERS.split():
                totals[short] += int(value)
            elif short == "processor_seconds":
                totals["cpu_ms"] += round(value * 1000)
        return totals + self.counts

    async def measure(self, after_seconds: float) -> None:
        """A reader of the history refuses the writers' early timestamps, so it rests meanwhile."""
        await asyncio.sleep(max(0, after_seconds - 1))
        self.may_look = False
        await asyncio.sleep(min(1, after_seconds))
        before = await self.totals()
        began, answers = time.monotonic(), len(self.ledger.answered)
        await asyncio.sleep(self.options.seconds)
        answers = len(self.ledger.answered) - answers
        self.outcome.rate = answers / (time.monotonic() - began)
        self.outcome.counters = {name: it / max(1, answers) for name, it in (await self.totals() - before).items()}
        self.may_look = True

    async def conduct(self) -> None:
        with network.undelayed():
            await self.sql(self.script())
            clients = [await self.new_client(number) for number in range(self.options.clients)]
            for client in clients * self.begins_gently:
                await self.pay(client)
        async with asyncio.timeout(None) as limit, asyncio.TaskGroup() as tasks:
            tasks.create_task(self.keep_looking())
            for number, client in enumerate(clients):
                tasks.create_task(self.keep_paying(number, client))
            await self.measure(self.options.warmup)
            if kinds := {it.design.disturbance for it in self.spellers} - {""}:
                self.outcome.rate_before = self.outcome.rate
                for kind in sorted(kinds):
                    await self.disturb(kind)
                await self.measure(RECOVERY_SECONDS)
            self.is_over = network.IS_SUSPENDED.value = True
            limit.reschedule(asyncio.get_running_loop().time() + PATIENCE_SECONDS)
        connection = await self.connect(-1)
        self.outcome.wrong += await self.ledger.audit(connection, "clock_timestamp" in self.script())
        connection.close()
        await self.sql(f"DROP SCHEMA {self.schema} CASCADE")


def run(spelling: str, server: Server, options: Namespace) -> Outcome:
    one = Run(spelling, server, options)
    try:
        asyncio.run(one.conduct())
    except* (BenchmarkError, *LOST) as errors:
        one.outcome.wrong += sorted({f"{type(error).__name__} {error}" for error in errors.exceptions})
    one.outcome.wrong += server.panics()
    with suppress(BenchmarkError):
        server.revive()
    network.IS_SUSPENDED.value = False
    return one.outcome
