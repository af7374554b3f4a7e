"""Batch work: each of a case's `jobs` is timed, beside the case's `script` of payments if it has one.

What follows a line `-- Result` in a job runs afterwards, untimed. The digest is of all lines printed, in any order,
and must be the same on every server. If a file NAME.answer lies beside NAME.sql, the lines must be those.
"""

import hashlib
import math
import time
from collections.abc import Iterator
from contextlib import nullcontext
from pathlib import Path

from ..cases import HERE, BenchmarkError
from ..results import Step
from ..trial import TooSlowError, source
from ..window import Window
from .driver import Driver
from .pgbench import Stream


class Jobs(Driver):
    def steps(self) -> Iterator[Step]:
        return map(self.run, self.trial.expand(self.case.steps("jobs")))

    def run(self, job: str) -> Step:
        path = Path(job) if job.endswith(".sql") else None
        work, _, query = source(job).partition("\n-- Result\n")
        step, window, printed = (
            Step(name=path.stem if path else self.trial.fill(job).removeprefix("$ ")),
            Window(self.trial),
            [],
        )
        stream = Stream(self.trial, int(self.case.number("clients"))) if self.case.steps("script") else None
        with stream.flowing() if stream else nullcontext():
            with window.open([]) as meter:
                try:
                    if job.startswith("$ "):
                        self.trial.do(job)
                    else:
                        printed = self.trial.sql(work, 0, self.case.number("limit"), path.parent if path else HERE)
                except TooSlowError:
                    step.is_cut_short = True
                except BenchmarkError as error:
                    step.errors.append(f"{step.name}: {error}")
                step.seconds = round(time.time() - meter.began, 3)
            time.sleep(1 + step.seconds / 10 if stream else 0)  # for the payments that queued
        if stream:
            payments = stream.describe(meter.began, meter.began + max(0.5, step.seconds))
            step.waits_ms, step.committed = payments.waits_ms, payments.committed
            step.notes = [f"payments: {error}" for error in payments.errors]
        if not step.errors and not step.is_cut_short:
            printed += self.trial.sql(query) if query else []
            step.digest = hashlib.sha256("\n".join(sorted(printed)).encode()).hexdigest()[:16]
            if path and (answer := path.with_suffix(".answer")).exists():
                step.digest = ""  # the last digits of a quotient may differ
                step.errors += [f"{step.name}: a wrong answer"] * (not is_answer(printed, answer))
        return window.charge(step)


def is_answer(printed: list[str], answer: Path) -> bool:
    def is_same(found: str, expected: str) -> bool:
        try:
            return math.isclose(float(found), float(expected), rel_tol=1e-12)  # DuckDB divides in floating point
        except ValueError:
            return found == expected

    found, expected = ("|".join(lines).split("|") for lines in (printed, answer.read_text().splitlines()))
    return len(found) == len(expected) and all(map(is_same, found, expected))
