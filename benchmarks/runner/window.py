"""The time in which a step is measured, once its clients are warm."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from .costs import Meter
from .faults import Faults
from .results import Step
from .trial import Trial
from .turns import Turns, Waits


class Window:
    """Make it before the clients connect, since some events must restart the nodes first."""

    def __init__(self, trial: Trial) -> None:
        self.trial, self.faults = trial, Faults(trial)
        self.turns = Turns(trial) if trial.case.text("turns") else None

    @contextmanager
    def open(self, clients: Sequence[int]) -> Iterator[Meter]:
        """Meters the servers and these processes, with the case's events and the work `beside` it going on."""
        callgrind = self.trial.callgrind
        if callgrind:
            callgrind.take()
        self.meter = Meter(self.trial.server, clients)
        self.faults.start(self.meter)
        self.beside = ThreadPoolExecutor(1).submit(self.repeat, self.trial.case.text("beside"))
        try:
            yield self.meter
            self.meter.sample()
            if callgrind:
                self.meter.totals["nodes instructions"] = callgrind.take()
        finally:
            self.faults.is_over.set()

    def hold(self, clients: Sequence[int], seconds: float) -> None:
        with self.open(clients):
            self.wait(seconds)

    def wait(self, seconds: float) -> None:
        if self.turns:
            self.turns.take(self.meter, seconds)
        self.meter.wait(seconds, self.trial.watches_seconds and not self.turns)

    def repeat(self, step: str) -> None:
        while step and not self.faults.is_over.is_set():
            self.trial.do(step)

    def charge(self, step: Step, waits: Waits | None = None) -> Step:
        """Adds the costs, and what came of the events. The step must have its rate by now."""
        self.meter.charge(step)
        self.faults.finish()
        self.beside.result()
        step.notes += self.faults.notes
        step.errors += self.faults.errors
        step.turns = self.turns.describe(waits) if self.turns else []
        return step
