"""The nodes' instructions, on machines whose processors' counters are out of reach."""

import re
import shutil
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from . import processes
from .cases import BenchmarkError
from .servers import Server, Tidepool

LAUNCHER = Path(__file__).with_name("under_valgrind.py")
SLOW_BUT_ALIVE = "TIDEPOOL_TOLERATED_SILENCE_MS=1500"


class Callgrind:
    """Starts a cluster again, with its nodes under callgrind. They run about fifty times slower while it counts."""

    def __init__(self, server: Server) -> None:
        if not isinstance(server, Tidepool) or not shutil.which("valgrind"):
            raise BenchmarkError("--instructions needs valgrind, and a tidepool that the runner starts")
        self.nodes, self.logs, self.profiles = server.having_role("node"), server.folder / "logs", 0
        server.stop()
        for node in self.nodes:
            flags = ["--tool=callgrind", "--instr-atstart=no", "--fair-sched=yes", "--quiet"]
            flags.append(f"--callgrind-out-file={self.logs}/{node['name']}.callgrind")
            node["argv"] = [sys.executable, "-I", str(LAUNCHER), *flags, *node["argv"]]
        for process in server.processes.values():
            process["argv"] = ["env", SLOW_BUT_ALIVE, *process["argv"]]
            server.spawn(process)
        for process in server.having_role("store") + self.nodes:
            server.await_ready(process)

    def tell(self, *command: str) -> None:
        with ThreadPoolExecutor(len(self.nodes)) as pool:
            list(pool.map(lambda node: processes.run(["vgdb", f"--pid={node['pid']}", *command]), self.nodes))

    @contextmanager
    def counting(self) -> Iterator[None]:
        self.tell("instrumentation", "on")
        yield
        self.tell("instrumentation", "off")

    def take(self) -> int:
        """How many have run since the last call. Each node leaves a profile of them among the logs."""
        self.tell("dump")
        self.profiles += 1
        texts = ((self.logs / f"{node['name']}.callgrind.{self.profiles}").read_text() for node in self.nodes)
        return sum(int(count) for text in texts for count in re.findall(r"^totals: (\d+)", text, re.MULTILINE))
