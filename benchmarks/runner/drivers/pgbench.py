"""A script of pgbench's, through every endpoint at once."""

import bisect
import re
import signal
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from pathlib import Path

from .. import network, processes
from ..cases import BenchmarkError
from ..costs import SystemCalls
from ..results import Step, percentiles
from ..trial import PATIENCE_SECONDS, Trial, source
from ..window import Window
from .driver import Ladder

CLIENTS_FOR_A_THREAD = 16
MODEST_RATE_EACH = 10


class Stream:
    """Transactions from a pgbench for each endpoint. What they did is known once the stream has stopped."""

    def __init__(self, trial: Trial, clients: int) -> None:
        self.trial, self.clients, self.share_logged = trial, clients, trial.case.number("sample")
        self.runs: list[subprocess.Popen[str]] = []
        self.logged: list[tuple[float, float]] = []
        """When each transaction ended, and how many ms it took; in order."""
        self.printed = ""

    def command(self, folder: Path, clients: int) -> list[str]:
        case = self.trial.case
        command = ["pgbench", "--no-vacuum", "--random-seed=rand", "--progress=1", f"--client={clients}"]
        command += [f"--jobs={-(-clients // CLIENTS_FOR_A_THREAD)}", f"--protocol={case.text('protocol')}"]
        command += [f"--max-tries={case.text('tries')}", "--log", f"--log-prefix={folder}/log"]
        command += [f"--sampling-rate={self.share_logged}"] * (self.share_logged < 1)
        command += [f"--transactions={count}" if (count := case.text("transactions")) else "--time=1000000"]
        if case.text("rate"):  # waits then count from when a transaction was due
            command += [f"--rate={case.number('rate') * clients / self.clients}"]
        if case.text("builtin"):
            return [*command, f"--builtin={case.text('builtin')}"]
        script = "".join(map(source, self.trial.expand(case.steps("script"))))
        used = set(re.findall(r":(\w+)", script)) - set(re.findall(r"\\set (\w+)", script))
        (path := folder / f"script{len(self.runs)}.sql").write_text(script)
        return [*command, f"--file={path}", *(f"-D{k}={v}" for k, v in self.trial.variables().items() if k in used)]

    @contextmanager
    def flowing(self) -> Iterator[list[int]]:
        """Yields the ids of the processes, once every client has logged in and warmed up."""
        is_counted = bool(self.trial.case.text("transactions"))
        with ExitStack() as stack:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=self.trial.scratch)))
            outputs, logins = [], stack.enter_context(ExitStack())
            if not is_counted:
                logins.enter_context(network.undelayed())
            for endpoint, clients in enumerate(self.trial.clients_by_endpoint(self.clients)):
                outputs.append(folder / f"output{endpoint}")
                file, environment = stack.enter_context(outputs[-1].open("w")), self.trial.environment(endpoint)
                pgbench = processes.running(self.command(folder, clients), env=environment, stdout=file, stderr=file)
                self.runs.append(stack.enter_context(pgbench))
            for run, output in zip(self.runs, outputs, strict=True):
                while not is_counted and run.poll() is None and "progress:" not in output.read_text():
                    time.sleep(0.02)
            logins.close()
            if all(run.returncode for run in self.runs):
                raise BenchmarkError(outputs[0].read_text().strip()[:400])
            time.sleep(0 if is_counted else max(0, self.trial.case.number("warmup") - 1))
            yield [run.pid for run in self.runs]
            stack.enter_context(network.undelayed())
            for run in [] if is_counted else self.runs:
                run.send_signal(signal.SIGALRM)  # as if its time were over
            for run in self.runs:
                run.wait(PATIENCE_SECONDS)
            self.printed = "".join(output.read_text() for output in outputs)
            for log in folder.glob("log*"):
                with log.open() as lines:
                    done = (fields for fields in map(str.split, lines) if fields[2].isdigit())
                    self.logged += ((int(it[4]) + int(it[5]) / 1e6, int(it[2]) / 1000) for it in done)
            self.logged.sort()

    def between(self, began: float, ended: float) -> list[tuple[float, float]]:
        return self.logged[bisect.bisect(self.logged, (began, 0)) : bisect.bisect(self.logged, (ended, 0))]

    def count_between(self, began: float, ended: float) -> float:
        return len(self.between(began, ended)) / self.share_logged

    def describe(self, began: float, ended: float) -> Step:
        """The waits are of all transactions that overlap that time, so that a stall at its end counts too."""

        def total(words: str) -> int:
            return sum(map(int, re.findall(words + r": (\d+)", self.printed)))

        step = Step(clients=self.clients, committed=total("actually processed"))
        step.tps = round(self.count_between(began, ended) / (ended - began), 1)
        step.waits_ms = percentiles([ms for done, ms in self.logged if done >= began and done - ms / 1000 <= ended])
        seconds = defaultdict(list)
        for done, ms in self.between(began, ended):
            seconds[int(done - began)].append(ms)
        for waits in (seconds[second] for second in range(int(ended - began))):
            step.timeline.append({"tps": len(waits) / self.share_logged, "p99_ms": percentiles(waits).get("p99", 0)})
        step.notes = [f"{count} retries" for count in [total("total number of retries")] if count]
        if self.trial.case.number("tries"):  # with no limit, only the end of the run makes a client give up
            step.errors = [f"{count} transactions failed" for count in [total("of failed transactions")] if count]
        if any(run.returncode for run in self.runs):
            step.errors += re.findall(r"error: .*", self.printed)[:1] or ["pgbench failed"]
        return step


class Pgbench(Ladder):
    has_history = False

    def run(self, clients: int) -> Step:
        """`before` gathers statistics. Those of empty tables would mislead a planner, so some work comes first."""
        first = Step()
        if self.case.steps("before") and not self.has_history:
            with (stream := Stream(self.trial, clients)).flowing():
                self.has_history = True
            first = stream.describe(0, 1)
        for statement in self.case.steps("before"):
            self.trial.do(statement)
        step = self.run_once(clients)
        step.committed += first.committed
        step.errors += first.errors
        return step

    def run_once(self, clients: int) -> Step:
        window, stream = Window(self.trial), Stream(self.trial, clients)
        is_counted, began = bool(self.case.text("transactions")), time.time()
        others = self.other_streams()
        with ExitStack() as stack:
            for other in others.values():
                stack.enter_context(other.flowing())
            pids = stack.enter_context(stream.flowing())
            with window.open(pids) as meter:
                if is_counted:
                    for run in stream.runs:
                        run.wait()
                else:
                    window.wait(self.case.number("seconds"))
            calls = SystemCalls(self.trial.server, self.trial.counts_system_calls and not is_counted)
        step = stream.describe(began if is_counted else meter.began, meter.ended)
        calls.charge(step, stream.count_between)
        for name, other in others.items():
            theirs = other.describe(meter.began, meter.ended)
            step.waits_ms |= {f"{name} {share}": theirs.waits_ms.get(share, 0) for share in ("p50", "p99")}
            step.notes.append(f"{name} {theirs.tps:,.0f}/s")
            step.committed += theirs.committed
            step.errors += theirs.errors + [f"the {name} clients got nothing done"] * (not theirs.tps)
        return window.charge(step, lambda *times: [ms for _, ms in stream.between(*times)])

    def other_streams(self) -> dict[str, Stream]:
        """Clients whose figures are shown apart, by the setting that counts them."""
        changes: dict[str, dict[str, object]] = {
            "modest": {"rate": self.case.number("modest") * MODEST_RATE_EACH},
            "company": {"rate": "", "script": self.case.steps("company_script") or self.case.steps("script")},
        }
        streams = {}
        for name, own in changes.items():
            if clients := int(self.case.number(name)):
                case = replace(self.case, settings=self.case.settings | own | {"sample": 1, "transactions": ""})
                streams[name] = Stream(replace(self.trial, case=case), clients)
        return streams
