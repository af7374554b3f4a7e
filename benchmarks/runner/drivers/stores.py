"""Many stores in zones, at rest and then through a death: does their control plane keep its leader?

`tidepool up` makes neither zones nor so many stores, so this starts a cluster of its own, with no node.
"""

import os
import re
import secrets
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack

from .. import processes
from ..cases import BenchmarkError
from ..results import Step
from ..servers import Tidepool, get
from .driver import Driver

PATIENCE_SECONDS = 300
# After the ports of the runner's own cluster.
LISTEN_OFFSET, HTTP_OFFSET = 1000, 1500


class Stores(Driver):
    def steps(self) -> Iterator[Step]:
        cluster, count = self.trial.server, int(self.case.number("members"))
        if not isinstance(cluster, Tidepool):
            raise BenchmarkError("this case needs a program of tidepool")
        self.http = [f"127.0.0.1:{cluster.endpoints[0][1] + HTTP_OFFSET + store}" for store in range(count)]
        listen = [f"127.0.0.1:{cluster.endpoints[0][1] + LISTEN_OFFSET + store}" for store in range(count)]
        (secret := self.trial.scratch / "secret").touch(0o600)
        secret.write_text(secrets.token_hex(24))
        environment = os.environ | {"TIDEPOOL_STORES": ",".join(listen), "TIDEPOOL_SECRET_FILE": str(secret)}
        with ExitStack() as stack, open(self.trial.scratch / "stores.log", "w") as log:
            stores = []
            for store in range(count):
                flags = {"dir": self.trial.scratch / f"store{store}", "listen": listen[store], "http": self.http[store]}
                flags["zone"] = f"zone-{store % int(self.case.number('zones'))}"
                command = [str(cluster.program), "store", *(f"--{name}={value}" for name, value in flags.items())]
                stores.append(stack.enter_context(processes.running(command, env=environment, stdout=log, stderr=log)))
            began = time.monotonic()
            subprocess.run([cluster.program, "init"], env=environment, capture_output=True, timeout=PATIENCE_SECONDS)
            self.await_ready()
            yield Step(name=f"founding {count} stores", seconds=round(time.monotonic() - began, 1))
            time.sleep(self.case.number("warmup"))
            yield self.watch("at rest")
            self.http.pop()
            stores.pop().kill()
            yield self.watch("through a death")
            self.await_ready()
            self.unmoved = max(self.read(it).get("moving_slices", 0) for it in self.http)

    def await_ready(self) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        for http in self.http:
            while not get({"http": http}, "ready"):
                if time.monotonic() > deadline:
                    raise BenchmarkError(f"the store at {http} is not ready")
                time.sleep(0.1)

    def read(self, http: str) -> dict[str, float]:
        page = get({"http": http}, "metrics")
        return {name: float(value) for name, value in re.findall(r"^tidepool_(\w+) (\S+)$", page, re.MULTILINE)}

    def watch(self, name: str) -> Step:
        voters = [http for http in self.http if "control_term" in self.read(http)]
        before, seconds = list(map(self.read, voters)), self.case.number("seconds")
        time.sleep(seconds)
        after = list(map(self.read, voters))

        def rises(metric: str) -> list[float]:
            pairs = zip(before, after, strict=True)
            return [new[metric] - old[metric] for old, new in pairs if metric in old and metric in new]

        elections, steps = max(rises("control_term")), rises("control_long_steps_total")
        notes = [f"{elections:.0f} elections"]
        if steps:  # earlier releases don't count them
            long_ms = sum(rises("control_long_step_microseconds_total")) / 1000
            notes.append(f"the voters took {sum(steps):.0f} steps of over 2 ms, {long_ms:.0f} ms in all")
        return Step(name=name, seconds=seconds, notes=notes)

    def audit(self) -> list[str]:
        return ["the dead store's share has been rebuilt"] * bool(self.unmoved)
