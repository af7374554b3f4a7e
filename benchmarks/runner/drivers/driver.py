"""What all drivers have in common."""

from collections.abc import Iterator

from ..cases import BenchmarkError
from ..results import Step
from ..trial import Trial


class Driver:
    def __init__(self, trial: Trial) -> None:
        self.trial, self.case = trial, trial.case

    def load(self) -> None:
        for step in self.case.steps("load"):
            self.trial.do(step)

    def steps(self) -> Iterator[Step]:
        raise NotImplementedError

    def audit(self) -> list[str]:
        """The checks that fail. The last node answers, so that it must see what the others wrote."""
        return [line for step in self.case.steps("audit") for line in self.trial.do(step, endpoint=-1)]


class Ladder(Driver):
    """Measures a rate for each count in `clients`.

    With FEWEST..MOST the count doubles until nothing is gained, or the p99 passes its limit. Then a count in between
    is tried too.
    """

    def run(self, clients: int) -> Step:
        raise NotImplementedError

    def measure(self, clients: int) -> Step:
        measured = self.run(min(clients, self.trial.server.most_clients))
        if not measured.tps and not measured.errors:
            measured.errors.append("no transaction ended")
        return measured

    def steps(self) -> Iterator[Step]:
        text = self.case.text("clients")
        words = text.split("..", 1) if ".." in text else text.split(",")
        if not all(word.isdigit() and int(word) for word in words):
            raise BenchmarkError(f"clients is a count, several with commas, or FEWEST..MOST, not '{text}'")
        counts = [int(word) for word in words]
        yield from self.climb(*counts) if ".." in text else map(self.measure, counts)

    def climb(self, fewest: int, most: int) -> Iterator[Step]:
        clients, rates = max(fewest, len(self.trial.server.endpoints)), []
        while True:
            yield (step := self.measure(clients))
            rates.append(step.tps)
            if step.errors:
                return
            if step.waits_ms.get("p99", 0) > self.case.number("p99_limit_ms"):
                yield self.measure(max(1, clients * 3 // 4))
                return
            clients *= 2
            if clients > min(most, self.trial.server.most_clients) or (len(rates) > 2 and rates[-1] < 1.05 * rates[-3]):
                return
