"""What was measured. A file of results has one `Result` on each line, as JSON."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path
from statistics import mean
from typing import Any

from .cases import BenchmarkError

SETTLING_SECONDS, LEAST_SECONDS_TO_DECAY = 5, 15
NULL = "null"
"""The `build` of the program that only passes messages."""


@dataclass
class Step:
    """One count of clients, or one job."""

    name: str = ""
    clients: int = 0
    tps: float = 0
    seconds: float = 0
    """Only a job has these."""
    committed: int = 0
    """All that were acknowledged, in the warm-up too."""
    abandoned: int = 0
    """So many more may have committed: their clients did not wait to hear."""
    waits_ms: dict[str, float] = field(default_factory=dict)
    costs: dict[str, float] = field(default_factory=dict)
    """For each transaction, or for the whole job, by "role name"."""
    stolen: float = 0
    """The share of our cores' time that the machine's host kept."""
    threads: list[str] = field(default_factory=list)
    """For how many cores each kind of thread ran, and waited."""
    timeline: list[dict[str, float]] = field(default_factory=list)
    turns: list[str] = field(default_factory=list)
    """What each change of the switches did, if they took turns."""
    statement: str = ""
    """The SQL, if the job is one statement of a set."""
    digest: str = ""
    is_cut_short: bool = False
    notes: list[str] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)

    def cost(self, name: str, *roles: str) -> float:
        """The sum over those roles, or over all, and over the counter's labels."""
        parts = ((key.partition("{")[0].split(), value) for key, value in self.costs.items())
        return sum(value for (role, key), value in parts if key == name and (not roles or role in roles))

    def cpu_us(self, *roles: str) -> float:
        """An abridged result has only the sum. So it is with frames."""
        return sum(self.cost(name, *roles) for name in ("user_us", "kernel_us", "cpu_us"))

    def instructions(self) -> float:
        return self.cost("instructions", "nodes", "postgres")

    def endurance(self) -> str:
        """Whether the rate of a long step lasted. A collapse can take half a minute to begin, and hide in a mean."""
        rates = [second["tps"] for second in self.timeline]
        if len(rates) < LEAST_SECONDS_TO_DECAY:
            return ""
        last, worst = rates[-(len(rates) // 3) :], min(rates[SETTLING_SECONDS:])
        return f"last {len(last)} s {mean(last):,.0f}/s, worst second {worst:,.0f}"

    def frames(self) -> float:
        return sum(self.cost(name, "nodes") for name in ("peer_sent_frames", "sibling_frames", "frames"))


@dataclass
class Result:
    """One run of one case on one server."""

    case: str
    server: str
    is_postgres: bool
    nodes: int
    conditions: dict[str, Any]
    settings: dict[str, Any]
    p99_limit_ms: float | None = None
    load_seconds: float = 0
    steps: list[Step] = field(default_factory=list)
    wrong: list[str] = field(default_factory=list)
    """The audit's checks that failed, and whatever else stopped the run."""

    def failures(self) -> list[str]:
        return self.wrong + [error for step in self.steps for error in step.errors]

    def is_batch(self) -> bool:
        return any(step.name for step in self.steps)

    def is_in_time(self, step: Step) -> bool:
        return self.p99_limit_ms is None or step.waits_ms.get("p99", 0) <= self.p99_limit_ms

    def best(self) -> Step:
        """The fastest step within the limit on the p99; or the fastest, if none is."""
        return max(self.steps, key=lambda step: (self.is_in_time(step), step.tps), default=Step())

    def score(self) -> float:
        """A PostgreSQL that never kept to the limit is credited with its best, and tidepool with nothing."""
        counts = not self.failures() and (self.is_postgres or self.is_in_time(self.best()))
        return self.best().tps if counts else 0


def append(path: Path, result: Result) -> None:
    with path.open("a") as file:
        print(json.dumps(asdict(result), separators=(",", ":")), file=file)


def read(path: Path) -> list[Result]:
    try:
        lines = [json.loads(line) for line in path.read_text().splitlines()]
        return [Result(**line | {"steps": [Step(**step) for step in line["steps"]]}) for line in lines]
    except (ValueError, TypeError, KeyError) as error:
        raise BenchmarkError(f"{path} is not a file of results: {error}") from None


def percentiles(waits_ms: list[float]) -> dict[str, float]:
    ordered = sorted(waits_ms)
    shares = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1.0}
    return {name: round(ordered[int(share * (len(ordered) - 1))], 2) for name, share in shares.items() if ordered}
