"""One phase, as all machines saw it."""

import math
from collections.abc import Iterable, Iterator
from statistics import median

from .record import Record, Sample

WORKING_CORES = 0.2


class Span:
    """Times are seconds from the phase's start, or for transfers from the end of their warm-up."""

    def __init__(self, records: list[Record], number: int) -> None:
        self.records, self.number = records, number
        self.nodes, self.stores, self.loaders = (
            [it for it in records if it.role == role] for role in ("nodes", "stores", "loaders")
        )
        phases = [it.phases[number] for it in self.loaders]
        self.name, self.failures = phases[0].name, [it.failure for it in phases if it.failure]
        self.summary = next((it.summary for it in phases if it.summary), {})
        self.offset = max(it.measured_from for it in phases)
        self.seconds = phases[0].ended - phases[0].began - self.offset
        self.finishes = {it.host: self.finish(it) for it in self.nodes}
        self.until = max(0.01, quantile(self.finishes.values(), 0.9))
        if self.summary:  # without the check of the receipts that follows
            self.seconds = max(self.finishes.values())

    def start(self, record: Record) -> float:
        return record.phases[self.number].began + self.offset

    def intervals(self, record: Record) -> Iterator[tuple[Sample, Sample]]:
        start = self.start(record)
        pairs = zip(record.samples, record.samples[1:], strict=False)
        return (pair for pair in pairs if pair[1]["time"] > start and pair[0]["time"] < start + self.seconds)

    def finish(self, node: Record) -> float:
        """When it last committed. The audit commits nothing, so there it is when the node last worked."""

        def is_active(before: Sample, after: Sample) -> bool:
            if self.name != "audit":
                return after.get("commits", 0) > before.get("commits", 0)
            worked = sum(after[name] - before[name] for name in ("user", "kernel"))
            return worked > WORKING_CORES * (after["time"] - before["time"])

        ends = (after["time"] - self.start(node) for before, after in self.intervals(node) if is_active(before, after))
        return min(self.seconds, max(ends, default=0))

    def rise(self, name: str, records: Iterable[Record], until: float | None = None) -> float:
        """How far a counter rose on these machines together, until 90% of the nodes had finished."""
        until = until or self.until
        return sum(it.at(name, self.start(it) + until) - it.at(name, self.start(it)) for it in records)

    def cpu(self, records: list[Record]) -> float:
        return self.rise("user", records) + self.rise("kernel", records)

    def share(self, seconds: float, records: list[Record]) -> float:
        """Of all their cores' time."""
        return seconds / sum(self.rise(name, records) for name in ("busy", "idle", "disk", "stolen"))

    def values(self, name: str, records: list[Record]) -> list[float]:
        return [after[name] for it in records for _, after in self.intervals(it) if name in after]


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values) or [math.nan]
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)]


def typical(name: str, records: list[Record]) -> float:
    return median(it.hardware[name] for it in records)
