"""What one machine saw of a job. It is stored as compressed JSON."""

import bisect
import gzip
import json
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import Any

from ..cases import BenchmarkError

ROLES = "stores", "nodes", "loaders"
FILE = "record.json.gz"
Sample = dict[str, float]


@dataclass
class Phase:
    name: str
    began: float
    """When the barrier let this machine go, by its own clock. So the machines' clocks need not agree."""
    ended: float = 0
    failure: str = ""
    measured_from: float = 0
    """Seconds of logins and warm-up. Only the first loader knows them, and the summary."""
    summary: dict[str, Any] = field(default_factory=dict)


@dataclass
class Record:
    host: str
    role: str
    accounts: int
    hardware: dict[str, float] = field(default_factory=dict)
    phases: list[Phase] = field(default_factory=list)
    samples: list[Sample] = field(default_factory=list)

    def at(self, name: str, time: float) -> float:
        """A counter's value, on a straight line between the samples around that time."""
        next_one = min(max(1, bisect.bisect(self.samples, time, key=lambda it: it["time"])), len(self.samples) - 1)
        before, after = self.samples[next_one - 1], self.samples[next_one]
        share = min(1, max(0, (time - before["time"]) / (after["time"] - before["time"])))
        return before.get(name, 0) * (1 - share) + after.get(name, 0) * share

    def write(self, folder: Path) -> None:
        """Whenever this machine is stopped, the last record stays whole."""
        stored = asdict(replace(self, samples=[])) | {"samples": list(self.samples)}
        (draft := folder / f"{FILE}.new").write_bytes(gzip.compress(json.dumps(stored).encode(), 1))
        draft.replace(folder / FILE)


def read_all(folder: Path) -> list[Record]:
    stored = [json.loads(gzip.decompress(path.read_bytes())) for path in sorted(folder.rglob(FILE))]
    records = [Record(**it | {"phases": [Phase(**phase) for phase in it["phases"]]}) for it in stored]
    if missing := set(ROLES) - {it.role for it in records}:
        raise BenchmarkError(f"{folder} has no record of any {min(missing)}")
    return records
