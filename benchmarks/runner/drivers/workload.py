"""`tidepool workload run`, whose clients fail over. It audits the books itself."""

import base64
import hashlib
import hmac
import json
import socket
import subprocess
import threading
import time
from contextlib import ExitStack

from .. import network, processes
from ..cases import BenchmarkError
from ..results import Step
from ..window import Window
from .driver import Ladder

WAITS = {"p50": "p50_ms", "p99": "p99_ms", "p99.9": "p999_ms", "max": "max_ms"}
OTHER_WORK = ("hot_transfers", "reads", "payrolls", "totals")
MISHAPS = ("slowest_second", "retries", "refused", "unknown", "given_up", "wasted", "failed", "errors")
# A process may have too few descriptors for more.
CLIENTS_OF_A_PROCESS = 10_000


def split(command: list[str], count: int) -> list[list[str]]:
    """Commands that share the run, as if each had a machine."""
    if count == 1:
        return [command]
    with socket.create_server(("127.0.0.1", 0)) as spare:
        first = f"--first-machine=127.0.0.1:{spare.getsockname()[1]}"
    return [[*command, f"--machines={count}", f"--machine={number}", first] for number in range(count)]


def cheap_verifier(password: str) -> str:
    """With one round of hashing for a client, in place of 4,096. The server's work is the same."""
    salt = b"benchmark's salt"
    salted = hashlib.pbkdf2_hmac("sha256", password.encode(), salt, 1)
    client_key, server_key = (hmac.digest(salted, name, "sha256") for name in (b"Client Key", b"Server Key"))
    parts = (base64.b64encode(it).decode() for it in (salt, hashlib.sha256(client_key).digest(), server_key))
    return "SCRAM-SHA-256$1:{}${}:{}".format(*parts)


class Workload(Ladder):
    def load(self) -> None:
        super().load()
        # Clients that keep logging in stand for many machines, so their hashing must not be the limit.
        if self.case.text("give_up") and (password := self.trial.server.login.get("PGPASSWORD")):
            self.trial.sql(f"ALTER ROLE CURRENT_USER PASSWORD '{cheap_verifier(password)}'")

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
        count = 1 if self.case.text("machines") else -(-clients // CLIENTS_OF_A_PROCESS)
        first, *others = split(self.command(clients, unmeasured), count)
        with ExitStack() as stack:
            generator = stack.enter_context(processes.running(first, env=environment, stdout=pipe, stderr=pipe))
            helpers = [stack.enter_context(processes.running(it, env=environment, stderr=pipe)) for it in others]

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
                window.hold([it.pid for it in (generator, *helpers)], self.case.number("seconds") - 0.3)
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
