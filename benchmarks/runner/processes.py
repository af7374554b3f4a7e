"""Other programs: running them, and what /proc says about them."""

import os
import signal
import subprocess
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from .cases import BenchmarkError

Command = Sequence[str | Path]


def run(command: Command, environment: Mapping[str, str] | None = None) -> str:
    """Returns what it printed."""
    done = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    if done.returncode:
        raise BenchmarkError(f"{Path(command[0]).name} failed: {(done.stdout + done.stderr).strip()[-600:]}")
    return done.stdout


@contextmanager
def running(command: Command, **options: Any) -> Iterator["subprocess.Popen[str]"]:
    """A process that does not outlive the block."""
    with subprocess.Popen(command, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def stop_politely() -> None:
    """Makes SIGTERM act like Ctrl-C, so that servers are stopped. Only once, since `timeout` sends two."""

    def interrupt(*_: object) -> None:
        signal.signal(signal.SIGTERM, lambda *_: None)
        raise KeyboardInterrupt

    signal.signal(signal.SIGTERM, interrupt)


def read(path: str | Path) -> str:
    try:
        return Path(path).read_text()
    except OSError:  # the process has ended
        return ""


def stat(pid: int) -> list[str]:
    """The fields of /proc/PID/stat from the state on, so that field n of proc(5) is at n - 3."""
    return read(f"/proc/{pid}/stat").rpartition(") ")[2].split()


def has_ended(pid: int) -> bool:
    """Its first thread may be a zombie while the others still hold its ports."""
    fields = stat(pid)
    return not fields or (fields[0], fields[17]) == ("Z", "1")


def count_in(path: str | Path, name: str) -> int:
    """From a file with lines of `name: count`."""
    return next((int(line.split()[1]) for line in read(path).splitlines() if line.startswith(name)), 0)


def families(roots: Sequence[int]) -> dict[int, list[int]]:
    """Each of these processes, with all its descendants."""
    children = defaultdict(list)
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        if fields := stat(pid):
            children[int(fields[1])].append(pid)

    def family(pid: int) -> list[int]:
        return [pid, *(member for child in children[pid] for member in family(child))]

    return {root: family(root) for root in roots}
