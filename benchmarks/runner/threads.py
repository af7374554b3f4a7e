"""How busy each kind of thread was. One that is full, or waits for a core, sets the pace of all."""

import re
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from . import processes

LEAST_CORES = 0.05


class ThreadMeter:
    """Covers the threads that last from when it is made until it is asked."""

    def __init__(self, roots: Sequence[tuple[str, int]]) -> None:
        self.roots = roots
        self.first, self.began = self.read(), time.monotonic_ns()

    def read(self) -> dict[tuple[str, Path], list[int]]:
        """The nanoseconds for which each thread has run, and has waited for a core."""
        found = {}
        for role, pid in self.roots:
            for thread in Path(f"/proc/{pid}/task").glob("*"):
                name = "main" if thread.name == str(pid) else re.sub(r"[\d\s]+$", "", processes.read(thread / "comm"))
                if times := processes.read(thread / "schedstat").split()[:2]:
                    found[role if role == "client" else f"{role}' {name}", thread] = list(map(int, times))
        return found

    def describe(self) -> list[str]:
        last, elapsed = self.read(), time.monotonic_ns() - self.began
        ran: defaultdict[str, list[float]] = defaultdict(list)
        waited: defaultdict[str, list[float]] = defaultdict(list)
        for key in last.keys() & self.first.keys():
            ran[key[0]].append((last[key][0] - self.first[key][0]) / elapsed)
            waited[key[0]].append((last[key][1] - self.first[key][1]) / elapsed)
        return [
            f"{kind} ran {sum(shares):.1f} (most {max(shares):.0%}), "
            f"waited {sum(waited[kind]):.1f} (most {max(waited[kind]):.0%})"
            for kind, shares in sorted(ran.items(), key=lambda it: -sum(it[1]))
            if sum(shares) >= LEAST_CORES
        ]
