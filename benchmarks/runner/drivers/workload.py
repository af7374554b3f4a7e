"""`tidepool workload run`, whose clients fail over. It audits the books itself."""

import json
import subprocess
import threading
import time

from .. import network, processes
from ..cases import BenchmarkError
from ..results import Step
from ..window import Window
from .driver import Ladder

WAITS = {"p50": "p50_ms", "p99": "p99_ms", "p99.9": "p999_ms", "max": "max_ms"}
OTHER_WORK = ("hot_transfers", "reads", "payrolls", "totals")
MISHAPS = ("slowest_second", "retries", "refused", "unknown", "failed", "errors")


class Workload(Ladder):
    def command(self, clients: int, unmeasured: list[int]) -> list[str]:
        flags = {key.replace("_", "-"): self.case.text(key) for key in self.case.steps("flags")}
        flags |= {"endpoints": self.trial.variables()["endpoints"], "clients": str(clients)}
        flags |= {"seconds": self.case.text("seconds"), "warmup-seconds": str(max(1, int(self.case.number("warmup"))))}
        flags["unmeasured"] = ",".join(map(str, unmeasured))
        words = (f"--{name}" if value == "yes" else f"--{name}={value}" for name, value in flags.items() if value)
        return [str(self.trial.generator), "workload", "run", *words]

    def run(self, clients: int) -> Step:
        if self.trial.uses_tls:
            raise BenchmarkError("`tidepool workload` does not speak TLS; use the case payday")
        window, said, has_begun, is_warm = Window(self.trial), [], threading.Event(), threading.Event()
        environment, pipe = self.trial.environment(), subprocess.PIPE
        unmeasured = window.faults.harmed_endpoints() if self.case.text("healthy_only") else []
        command = self.command(clients, unmeasured)
        with processes.running(command, env=environment, stdout=pipe, stderr=pipe) as generator:

            def listen() -> None:
                for line in generator.stderr or []:
                    said.append(line)
                    if line.startswith("second"):  # the heading
                        has_begun.set()
                    if line.split()[:1] == ["0"]:  # the last second of the warm-up
                        is_warm.set()
                has_begun.set()
                is_warm.set()

            (listener := threading.Thread(target=listen, daemon=True)).start()
            with network.undelayed():
                has_begun.wait()
            is_warm.wait()
            if generator.poll() is None:  # its connections close at the very end
                window.hold([generator.pid], self.case.number("seconds") - 0.3)
                time.sleep(0.3)
            with network.undelayed():
                printed = generator.stdout.read() if generator.stdout else ""
            generator.wait()
            listener.join()
        if not printed:
            raise BenchmarkError("".join(said[-5:]).strip())
        summary = json.loads(printed)
        step = Step(clients=clients, tps=summary["tps"], waits_ms={name: summary[key] for name, key in WAITS.items()})
        step.timeline = [
            {"tps": it["transfers"], "p50_ms": it["p50_ms"], "p99_ms": it["p99_ms"]} for it in summary["timeline"]
        ]
        step.notes = [f"{key} p99 {summary[key]['p99_ms']}" for key in OTHER_WORK if key in summary]
        step.notes += [f"{key} {summary[key]}" for key in MISHAPS if summary.get(key)]
        step.tps += round(summary.get("unmeasured", 0) / self.case.number("seconds"))
        if self.case.text("at"):
            limit = self.case.number("p99_limit_ms")
            late = [it["second"] for it in summary["timeline"] if it["p99_ms"] > limit or not it["transfers"]]
            step.notes.append(f"seconds with a p99 over {limit:g} ms: {late}")
            slowest = max(summary["timeline"], key=lambda it: it["max_ms"])
            step.notes.append(f"longest wait in second {slowest['second']}")
            step.notes.append(f"longest wait by node, ms: {[round(ms) for ms in summary['longest_wait_ms']]}")
        if generator.returncode:
            step.errors.append(f"audit {summary['audit']}, {summary['failed']} failed")
        return window.charge(step)
