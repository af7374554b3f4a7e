"""Benchmarks that bring their own clients: sysbench, go-tpc's TPC-C, and pgledger's check."""

import json
import os
import re
import secrets
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from tempfile import TemporaryFile

from .. import processes
from ..cases import ROOT, BenchmarkError
from ..costs import SYSTEM_CALL_SECONDS, SystemCalls
from ..results import Step
from ..trial import CACHE
from ..window import Window
from .driver import Ladder


class Foreign(Ladder):
    """Their own figures cover the whole run, so the warm-up is a run of its own."""

    def commands(self, clients: int, seconds: int) -> list[list[str]]:
        raise NotImplementedError

    def read(self, printed: str) -> Step:
        raise NotImplementedError

    def run(self, clients: int) -> Step:
        warmup = int(self.case.number("warmup"))
        committed = self.run_for(clients, warmup).committed if warmup else 0
        window = Window(self.trial)
        step = window.charge(self.run_for(clients, int(self.case.number("seconds")), window))
        step.committed += committed
        return step

    def run_for(self, clients: int, seconds: int, window: Window | None = None) -> Step:
        with ExitStack() as stack:
            output, environment = stack.enter_context(TemporaryFile("a+")), self.trial.environment()
            runs = [
                stack.enter_context(processes.running(command, env=environment, stdout=output, stderr=output))
                for command in self.commands(clients, seconds)
            ]
            # Leaves out the logins, and the end.
            counts_calls = self.trial.counts_system_calls and seconds > 3
            if window:
                time.sleep(seconds * 0.2)
                window.hold([run.pid for run in runs], seconds * 0.7 - counts_calls * SYSTEM_CALL_SECONDS)
            calls = SystemCalls(self.trial.server, counts_calls and window is not None)
            statuses = [run.wait() for run in runs]
            output.seek(0)
            printed = output.read()
        if any(statuses):
            raise BenchmarkError(printed.strip()[-400:])
        step = self.read(printed)
        step.clients = clients
        calls.charge(step, lambda began, ended: step.tps * (ended - began))
        return step

    def checkout(self, repository: str) -> Path:
        path = ROOT / self.case.text("checkout")
        if not path.is_dir():
            raise BenchmarkError(f"this case needs `git clone https://github.com/{repository} {path}`")
        return path


def numbers(pattern: str, printed: str) -> list[float]:
    if not (found := re.findall(pattern, printed, re.MULTILINE)):
        raise BenchmarkError(f"no figure in: {printed.strip()[-400:]}")
    return [float(it) for it in found]


class Sysbench(Foreign):
    TABLES = 4

    def command(self, endpoint: int, *arguments: str) -> list[str]:
        login = self.trial.environment(endpoint)
        names = {"host": "PGHOST", "port": "PGPORT", "user": "PGUSER", "password": "PGPASSWORD", "db": "PGDATABASE"}
        command = ["sysbench", self.case.text("test"), "--db-driver=pgsql", "--rand-type=uniform", "--percentile=99"]
        command += [f"--pgsql-{flag}={login.get(name, '')}" for flag, name in names.items()]
        return [*command, f"--tables={self.TABLES}", f"--table-size={self.case.text('rows')}", *arguments]

    def load(self) -> None:
        for verb in "cleanup", "prepare":
            processes.run(self.command(0, f"--threads={self.TABLES}", verb), self.trial.environment())
        self.trial.sql("VACUUM ANALYZE")

    def commands(self, clients: int, seconds: int) -> list[list[str]]:
        return [
            self.command(node, f"--threads={count}", f"--time={seconds}", f"--rand-seed={secrets.randbits(30)}", "run")
            for node, count in enumerate(self.trial.clients_by_endpoint(clients))
        ]

    def read(self, printed: str) -> Step:
        """The p99 is that of the worst node."""
        waits = {
            "p99": max(numbers(r"99th percentile: +([\d.]+)", printed)),
            "max": max(numbers(r" max: +([\d.]+)", printed)),
        }
        return Step(tps=sum(numbers(r" transactions: .*\(([\d.]+)", printed)), waits_ms=waits)

    def audit(self) -> list[str]:
        """Whatever row a transaction deletes, it inserts again."""
        check = "SELECT 'sbtest{0} has all its rows' FROM sbtest{0} HAVING count(*) <> :rows;"
        return self.trial.sql("".join(check.format(table + 1) for table in range(self.TABLES)), endpoint=-1)


class Tpcc(Foreign):
    """The server generates the rows and audits them, since go-tpc takes minutes for either."""

    MODULE, PROGRAM = "github.com/pingcap/go-tpc@v1.0.12", CACHE / "go-tpc"

    def command(self, *arguments: str) -> list[str]:
        login, endpoints = self.trial.environment(), self.trial.server.endpoints
        command = [
            str(self.PROGRAM),
            "-d",
            "postgres",
            "-U",
            login.get("PGUSER", ""),
            "-p",
            login.get("PGPASSWORD", ""),
        ]
        command += ["-H", ",".join(sorted({host for host, _ in endpoints})), "-D", login.get("PGDATABASE", "")]
        command += ["-P", ",".join(sorted({str(port) for _, port in endpoints}))]
        command += ["--conn-params", f"sslmode={login['PGSSLMODE']}"]
        return [*command, "tpcc", "--warehouses", self.case.text("warehouses"), *arguments]

    def load(self) -> None:
        if not self.PROGRAM.exists():
            source = json.loads(processes.run(["go", "mod", "download", "-json", self.MODULE]))["Dir"]
            build = ["go", "build", "-C", source, "-buildvcs=false", "-o", str(self.PROGRAM), "./cmd/go-tpc"]
            processes.run(build, os.environ | {"GOEXPERIMENT": "jsonv2"})  # as its Makefile does
        self.trial.do("tpcc/schema.sql")
        numbers = range(1, int(self.case.number("warehouses")) + 1)
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(lambda it: self.trial.sql(f"\\set w {it}\n\\i tpcc/warehouse.sql", it), numbers))
        self.trial.sql("VACUUM ANALYZE")

    def commands(self, clients: int, seconds: int) -> list[list[str]]:
        return [self.command("run", "-T", str(clients), "--time", f"{seconds}s")]

    def read(self, printed: str) -> Step:
        [p99] = numbers(r"^\[Summary\] NEW_ORDER - .* 99th\(ms\): ([\d.]+)", printed)
        failures = re.findall(r"^\[Summary\] (\w+_ERR) - .*?Count: (\d+)", printed, re.MULTILINE)
        notes = [f"{kind} {count}" for kind, count in failures]
        return Step(tps=round(numbers(r"^tpmC: ([\d.]+)", printed)[0] / 60, 1), waits_ms={"p99": p99}, notes=notes)


class Pgledger(Foreign):
    """Only its connection string is changed. It takes one address, so several nodes get a balancer."""

    def load(self) -> None:
        checkout = self.checkout("pgr0ss/pgledger")
        self.trial.do("$ dropdb --if-exists --force --maintenance-db=postgres {database}")
        self.trial.do("$ createdb --maintenance-db=postgres {database}")
        for path in [*sorted(checkout.glob("vendor/*/u*-to-u*.sql")), checkout / "pgledger.sql"]:
            self.trial.do(str(path))
        source = (checkout / "go/performance_check.go").read_text()
        # With an empty URL, pgx reads the environment.
        source = re.sub(r'"postgres://[^"]*"|dburl\.URL\(\)', '"postgres://"', re.sub(r'.*/dburl"', "", source))
        (copy := self.trial.scratch / "check.go").write_text(source)
        processes.run(["go", "build", "-C", checkout / "go", "-buildvcs=false", "-o", CACHE / "pgledger", copy])

    @contextmanager
    def balancer(self) -> Iterator[list[str]]:
        """Yields the variables that lead to it."""
        endpoints = self.trial.server.endpoints
        if len(endpoints) == 1 or self.case.text("balanced") != "yes":
            yield []
            return
        port = endpoints[0][1] + 499
        lines = ["global", " nbthread 2", "listen nodes", f" bind 127.0.0.1:{port}", " balance roundrobin"]
        lines += [f" timeout {what} 1h" for what in ("connect", "client", "server")]
        lines += [f" server node{number} {host}:{its}" for number, (host, its) in enumerate(endpoints)]
        (path := self.trial.scratch / "haproxy.cfg").write_text("\n".join(lines) + "\n")
        with processes.running(["haproxy", "-db", "-q", "-f", path]) as haproxy:
            probe = ["pg_isready", "-q", "-h", "127.0.0.1", "-p", str(port)]
            while haproxy.poll() is None and subprocess.call(probe):
                time.sleep(0.1)
            yield ["PGHOST=127.0.0.1", f"PGPORT={port}"]

    def run(self, clients: int) -> Step:
        with self.balancer() as self.address:
            return super().run(clients)

    def commands(self, clients: int, seconds: int) -> list[list[str]]:
        flags = [f"--duration={seconds}s", f"--workers={clients}", f"--accounts={self.case.text('accounts')}"]
        return [["env", *self.address, str(CACHE / "pgledger"), "--vacuum=false", *flags]]

    def read(self, printed: str) -> Step:
        """Each worker also counts the transfer that it gives up when the time is over."""
        [counted] = numbers(r"^Completed transfers: (\d+)", printed)
        [workers] = numbers(r"^Starting (\d+) workers", printed)
        [tps] = numbers(r"^Transfers/second: ([\d.]+)", printed)
        return Step(tps=tps, committed=int(counted - workers), abandoned=int(workers))
