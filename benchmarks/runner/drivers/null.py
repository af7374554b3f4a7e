"""The null program's loaders, which offer the rate of a `workload` case."""

import math
import subprocess
import time
from collections import defaultdict
from contextlib import ExitStack

from .. import network, processes
from ..cases import BenchmarkError
from ..results import Step, percentiles
from ..servers import NullCluster
from ..window import Window
from .driver import Ladder

NODES_FOR_A_LOADER = 4


class Null(Ladder):
    def run(self, clients: int) -> Step:
        server, window = self.trial.server, Window(self.trial)
        assert isinstance(server, NullCluster)
        warmup, seconds = self.case.number("warmup"), self.case.number("seconds")
        nodes = [f"{host}:{port}" for host, port in server.endpoints]
        count = math.ceil(len(nodes) / NODES_FOR_A_LOADER)
        with ExitStack() as stack:
            loaders = []
            with network.undelayed():
                for its_nodes in (nodes[number::count] for number in range(count)):
                    share = len(its_nodes) / len(nodes)
                    numbers = math.ceil(clients * share), self.case.number("rate") * share, warmup + seconds
                    style = "interactive" if self.case.text("style") == "interactive" else "pipelined"
                    command = [str(server.program), "load", ",".join(its_nodes), *map(str, numbers), style]
                    loaders.append(stack.enter_context(processes.running(command, stdout=subprocess.PIPE)))
                if not all(loader.stdout and loader.stdout.readline() for loader in loaders):
                    raise BenchmarkError("a loader of the null program did not begin")
            time.sleep(warmup)
            window.hold([loader.pid for loader in loaders], seconds)
            by_second: defaultdict[int, list[float]] = defaultdict(list)
            for due, wait in (map(float, line.split()) for loader in loaders for line in loader.stdout or []):
                by_second[math.floor(due - warmup)].append(wait)
        measured = [by_second[second] for second in range(math.ceil(seconds))]
        waits = [wait for second in measured for wait in second]
        step = Step(clients=clients, tps=len(waits) / seconds, waits_ms=percentiles(waits))
        step.timeline = [{"tps": len(it), "p99_ms": percentiles(it).get("p99", 0)} for it in measured]
        return window.charge(step)
