"""Switches that take turns within one run, so that the machine's moods meet all of them alike.

A round has a turn for each change, and two with nothing changed, in a random order. Each turn is compared with the
first of those two. The second is the control: its ratios show what noise alone does.
"""

import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from statistics import quantiles

from .cases import BenchmarkError
from .costs import Meter
from .results import percentiles
from .servers import Tidepool
from .trial import Trial

BASE, CONTROL = "base", "control"
LEAST_ROUNDS, SETTLING_SHARE = 3, 0.25
WAITS = "p50", "p99"
COSTS = {
    "nodes' CPU": ("nodes processor_seconds",),
    "stores' CPU": ("stores user_us", "stores kernel_us"),
    "frames": ("nodes peer_sent_frames", "nodes sibling_frames"),
    "socket writes": ("nodes link_writes",),
}
Waits = Callable[[float, float], list[float]]
"""Those of the transactions that ended between two moments."""


@dataclass
class Turn:
    began: float
    ended: float
    spent: dict[str, float]

    def figures(self, waits: Waits | None) -> dict[str, float]:
        """Without the clients' own log, the nodes' commits stand for transactions."""
        logged = waits(self.began, self.ended) if waits else []
        if not (count := len(logged) if waits else self.spent.get("nodes commits", 0)):
            return {"rate": 0}
        costs = {name: sum(self.spent.get(it, 0) for it in parts) / count for name, parts in COSTS.items()}
        tail = {share: ms for share, ms in percentiles(logged).items() if share in WAITS}
        return {"rate": count / (self.ended - self.began)} | tail | costs


class Turns:
    def __init__(self, trial: Trial) -> None:
        if not isinstance(trial.server, Tidepool):
            raise BenchmarkError("turns need a tidepool that the runner starts")
        self.cluster, self.seconds = trial.server, trial.case.number("turn_seconds")
        self.names = [BASE, CONTROL, *dict.fromkeys(trial.case.text("turns").split(","))]
        self.base = "all=default," + self.cluster.command("shortcuts").split()[1]
        self.rounds: list[dict[str, Turn]] = []
        for name in reversed(self.names):  # so that a wrong one fails before the run
            self.turn_to(name)

    def turn_to(self, name: str) -> None:
        change = "" if name in (BASE, CONTROL) else name.replace("+", ",")
        self.cluster.command("shortcuts", f"{self.base},{change}")

    def take(self, meter: Meter, seconds: float) -> None:
        round_seconds = self.seconds * len(self.names)
        if self.seconds <= 0 or seconds < LEAST_ROUNDS * round_seconds:
            raise BenchmarkError(f"{seconds:g} s are too few for {LEAST_ROUNDS} rounds of {round_seconds:g} s")
        end = meter.began
        for _ in range(int(seconds / round_seconds)):
            self.rounds.append({})
            for name in random.sample(self.names, len(self.names)):
                end += self.seconds
                self.turn_to(name)
                time.sleep(self.seconds * SETTLING_SHARE)
                meter.sample()
                began, before = meter.ended, meter.totals.copy()
                time.sleep(max(0, end - time.time()))
                meter.sample()
                spent = {key: total - before[key] for key, total in meter.totals.items()}
                self.rounds[-1][name] = Turn(began, meter.ended, spent)
        self.turn_to(BASE)

    def describe(self, waits: Waits | None) -> list[str]:
        """For each change, the median of the rounds' ratios and their quartiles."""
        rounds = [{name: turn.figures(waits) for name, turn in it.items()} for it in self.rounds]
        lines = []
        for name in [*self.names[2:], CONTROL]:
            parts = []
            for figure in "rate", *WAITS, *COSTS:
                pairs = [(it[name][figure], it[BASE].get(figure)) for it in rounds if figure in it[name]]
                if len(ratios := [ours / base for ours, base in pairs if base]) >= LEAST_ROUNDS:
                    low, middle, high = quantiles(ratios, method="inclusive")
                    parts.append(f"{figure} ×{middle:.2f} ({low:.2f} to {high:.2f})")
            lines.append(f"{name}, {len(rounds)} rounds: {', '.join(parts) or 'too few transactions'}")
        return lines
