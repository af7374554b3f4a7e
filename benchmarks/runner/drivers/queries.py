"""Single statements, each timed by itself on one connection, and rolled back.

In a file of `sets`, a line `-- NAME` starts each. A statement runs several times, with other values of :account,
:customer, :transfer and :day. The median counts, and the rows must be the same on every server.
"""

import hashlib
import re
from collections.abc import Iterator
from datetime import date, timedelta
from pathlib import Path
from random import Random
from statistics import median

from ..cases import BenchmarkError
from ..generated_queries import generated_queries, respelled_queries
from ..results import Step
from ..trial import TooSlowError
from .driver import Driver


class Queries(Driver):
    def steps(self) -> Iterator[Step]:
        return (self.run(name, sql) for name, sql in self.statements() if re.search(self.case.text("only"), name))

    def statements(self) -> Iterator[tuple[str, str]]:
        for path in map(Path, self.trial.expand(self.case.steps("sets"))):
            for entry in re.split(r"^-- ", path.read_text(), flags=re.MULTILINE)[1:]:
                name, _, sql = entry.partition("\n")
                yield f"{path.stem}: {name}", sql
        yield from generated_queries(int(self.case.number("seed")), int(self.case.number("generated")))
        yield from respelled_queries(int(self.case.number("seed")), int(self.case.number("respelled")))

    def run(self, name: str, sql: str) -> Step:
        step, random = Step(name=name, statement=sql.strip()), Random(name)
        runs, limit = int(self.case.number("runs")), self.case.number("limit")
        timed = f"BEGIN;\n\\timing on\n{sql}\n\\timing off\nROLLBACK;\n"
        try:
            printed = self.trial.sql("".join(self.draw_values(random) + timed for _ in range(runs)), -1, limit)
        except TooSlowError:
            step.is_cut_short, step.seconds = True, limit / runs
        except BenchmarkError as error:
            step.errors.append(f"{name}: {error}")
        else:
            step.seconds = median(float(line.split()[1]) for line in printed if line.startswith("Time: ")) / 1000
            rows = sorted(line for line in printed if not line.startswith("Time: "))
            step.digest = hashlib.sha256("\n".join(rows).encode()).hexdigest()[:16]
        return step

    def draw_values(self, random: Random) -> str:
        rows = int(self.case.number("rows"))
        values = {
            "account": random.randint(2, rows // 11),
            "customer": random.randint(1, rows // 22),
            "transfer": random.randint(1, rows),
            "day": date(2026, 1, 10) + timedelta(random.randrange(340)),
        }
        # By a generator of their own, so that the other values stay those of earlier runs.
        lists = Random(str(values))
        for name, count in [("accounts", rows // 11), ("transfers", rows)]:
            values[name] = "{" + ",".join(str(lists.randint(2, count)) for _ in range(200)) + "}"
        return "".join(f"\\set {name} {value}\n" for name, value in values.items())
