"""One case on one server: how its steps of SQL and its commands are run."""

import glob
import os
import secrets
import shlex
import signal
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from . import processes
from .callgrind import Callgrind
from .cases import HERE, ROOT, BenchmarkError, Case
from .servers import Server, Tidepool

CACHE = ROOT / "target/benchmarks"
PATIENCE_SECONDS = 60
ACCOUNTS_IN_A_PART = 50_000


class TooSlowError(BenchmarkError):
    """A step was cancelled at its limit."""


@dataclass
class Trial:
    case: Case
    server: Server
    scratch: Path
    generator: Path
    """The tidepool whose `workload` loads and audits payday, on every server."""
    uses_tls: bool
    counts_system_calls: bool
    watches_seconds: bool
    callgrind: Callgrind | None
    salt: int = field(default_factory=lambda: secrets.randbits(31))

    def variables(self) -> dict[str, str]:
        plain = {key: str(value) for key, value in self.case.settings.items() if not isinstance(value, list)}
        return plain | {
            "generator": str(self.generator),
            "endpoints": ",".join(f"{host}:{port}" for host, port in self.server.endpoints),
            "cores": str(len(os.sched_getaffinity(0))),
            "here": str(HERE),
            "dir": str(self.server.folder) if isinstance(self.server, Tidepool) else "",
            "cache": str(CACHE),
            "salt": str(self.salt),
        }

    def fill(self, text: str, quote: Callable[[str], str] = str) -> str:
        for key, value in self.variables().items():
            text = text.replace(f"{{{key}}}", quote(value))
        return text

    def environment(self, endpoint: int = 0) -> dict[str, str]:
        host, port = self.server.endpoints[endpoint % len(self.server.endpoints)]
        options = self.fill(f"client_min_messages=error {self.case.text('options')} {self.case.text('set')}")
        return {
            **os.environ,
            **self.server.login,
            **({"PGDATABASE": name} if (name := self.case.text("database")) else {}),
            "PGHOST": host,
            "PGPORT": str(port),
            "PGSSLMODE": "require" if self.uses_tls else "disable",
            "PGOPTIONS": " ".join([*(f"-c {it}" for it in options.split()), os.environ.get("PGOPTIONS", "")]),
        }

    def expand(self, steps: list[str]) -> list[str]:
        """Replaces each name or pattern of files by the paths that it matches."""
        found = []
        for step in steps:
            if not step.endswith(".sql") or step.startswith(("$ ", "in parts: ")):
                found.append(step)
            elif paths := glob.glob(self.fill(step), root_dir=HERE):
                found += [str(HERE / path) for path in sorted(paths)]
            else:
                found += [os.path.abspath(path) for path in sorted(glob.glob(step))] or self.missing(step)
        return found

    def missing(self, step: str) -> list[str]:
        raise BenchmarkError(f"no file matches {self.fill(step)}")

    def do(self, step: str, endpoint: int = 0) -> list[str]:
        """Runs a step, and returns the lines that its SQL printed."""
        if step.startswith("$ "):
            processes.run(shlex.split(self.fill(step[2:], shlex.quote)), self.environment(endpoint))
            return []
        if step.startswith("in parts: "):
            self.do_in_parts(step.removeprefix("in parts: "))
            return []
        *_, last = steps = self.expand([step])
        script = "".join(map(source, steps))
        return self.sql(script, endpoint, folder=Path(last).parent if last.endswith(".sql") else HERE)

    def do_in_parts(self, path: str) -> None:
        """Runs it with :first and :last for each range of accounts, several at once and through all nodes."""
        accounts, script = int(self.case.number("accounts")), (HERE / path).read_text()

        def do_part(number: int, first: int) -> None:
            last = min(first + ACCOUNTS_IN_A_PART - 1, accounts)
            self.sql(f"\\set first {first}\n\\set last {last}\n{script}", number)

        firsts = range(1, accounts + 1, ACCOUNTS_IN_A_PART)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(do_part, range(len(firsts)), firsts))

    def sql(self, script: str, endpoint: int = 0, limit: float | None = None, folder: Path = HERE) -> list[str]:
        variables = (f"--set={key}={value}" for key, value in self.variables().items())
        command, pipe = ["psql", "-XqAt", "--set=ON_ERROR_STOP=1", *variables], subprocess.PIPE
        environment = self.environment(endpoint)
        with processes.running(command, env=environment, cwd=folder, stdin=pipe, stdout=pipe, stderr=pipe) as psql:
            try:
                printed, complaints = psql.communicate(script, limit)
            except subprocess.TimeoutExpired:
                psql.send_signal(signal.SIGINT)  # so that it cancels its statement
                psql.communicate(timeout=PATIENCE_SECONDS)
                raise TooSlowError(f"cancelled after {limit:g} s") from None
        if psql.returncode:
            raise BenchmarkError(complaints.strip()[:400])
        return printed.splitlines()

    def clients_by_endpoint(self, clients: int) -> list[int]:
        """As even as can be. With fewer clients than endpoints, the last endpoints get none."""
        count = min(clients, len(self.server.endpoints))
        return [clients // count + (endpoint < clients % count) for endpoint in range(count)]


def source(step: str) -> str:
    """The text of a step of SQL, once it has been expanded."""
    return (Path(step).read_text() if step.endswith(".sql") else step) + "\n"
