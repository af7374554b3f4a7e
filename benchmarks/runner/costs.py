"""What the servers and the clients spend while a case runs."""

import os
import shutil
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import processes
from .results import Step
from .servers import Server
from .threads import ThreadMeter

TICK_US = 1e6 / os.sysconf("SC_CLK_TCK")
SYSTEM_CALL_SECONDS = 1
PERF_EVENTS = {"system_calls": "raw_syscalls:sys_enter", "instructions": "instructions:u"}
# What a slow second is most often due to.
SUSPECTS = {
    "machine idle_us": "idle_us",
    "machine stolen_us": "stolen_us",
    "nodes page_splits": "splits",
    "nodes page_detours": "detours",
    "nodes early_commits": "early_commits",
    "nodes forwarded_commits": "forwarded_commits",
    "nodes admission_wait_microseconds": "admission_us",
    "nodes log_wait_microseconds": "log_us",
    'nodes wait_seconds_sum{cause="lock"}': "lock_s",
    'nodes wait_seconds_sum{cause="sequence"}': "sequence_s",
    'nodes wait_seconds_sum{cause="commit"}': "commit_s",
    "nodes replayed_writes": "replayed",
    "nodes page_reads": "reads",
    "nodes page_images": "images",
    "nodes page_deltas": "deltas",
    'stores store_syncs{lane="logs"}': "syncs",
    'stores store_slow_syncs{lane="logs"}': "slow_syncs",
    'stores store_cleaned_bytes{lane="pages"}': "cleaned_bytes",
}


class Meter:
    """Adds up costs by "role name", from when it is made until it is stopped."""

    def __init__(self, server: Server, clients: Sequence[int]) -> None:
        self.server, self.clients, self.lock = server, clients, threading.Lock()
        self.totals: defaultdict[str, float] = defaultdict(float)
        self.seconds: list[dict[str, float]] = []
        self.last = self.read()
        self.first = {pid for _, pid, _ in self.last}
        self.threads = ThreadMeter(server.roots() + [("client", pid) for pid in clients])
        self.busy_threads: list[str] = []
        self.began = self.ended = time.time()

    def read(self) -> dict[tuple[str, int, str], float]:
        found: defaultdict[tuple[str, int, str], float] = defaultdict(float)
        for (role, pid, name), value in self.server.metrics().items():
            if "_total" in name or name.startswith(("wait_seconds_sum", "wait_seconds_count")):
                found[role, pid, name.replace("_total", "")] = value
        roots = self.server.roots() + [("client", pid) for pid in self.clients]
        families = processes.families([pid for _, pid in roots])
        for role, root in roots:
            for pid in families[root]:
                # With those of its children that have ended, as PostgreSQL's workers do.
                if fields := processes.stat(pid):
                    found[role, root, "user_us"] += (int(fields[11]) + int(fields[13])) * TICK_US
                    found[role, root, "kernel_us"] += (int(fields[12]) + int(fields[14])) * TICK_US
                    found[role, root, "disk_bytes"] += processes.count_in(f"/proc/{pid}/io", "write_bytes")
            if role == "nodes":
                threads = Path(f"/proc/{root}/task").glob("*/status")
                found[role, root, "sleeps"] = sum(processes.count_in(it, "voluntary_ctxt") for it in threads)
        ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        for core, *ticks in map(str.split, processes.read("/proc/stat").splitlines()):
            if core in ours:
                found["machine", 0, "idle_us"] += (int(ticks[3]) + int(ticks[4])) * TICK_US
                found["machine", 0, "stolen_us"] += int(ticks[7]) * TICK_US
        return found

    def sample(self) -> None:
        """Must come before a process is ended, or its costs since the last sample are lost."""
        with self.lock:
            now = self.read()
            for (role, pid, name), value in now.items():
                # A process that was born since counts from 0. One that did not answer then counts from now.
                before = self.last.get((role, pid, name), value if pid in self.first else 0)
                self.totals[f"{role} {name}"] += max(0, value - before)
            self.last |= now
            self.ended = time.time()
            self.busy_threads = self.threads.describe()

    def wait(self, seconds: float, watches_seconds: bool) -> None:
        for second in range(1, int(seconds) + 1) if watches_seconds else []:
            before = self.totals.copy()
            time.sleep(max(0, self.began + second - time.time()))
            self.sample()
            self.seconds.append({short: self.totals[name] - before[name] for name, short in SUSPECTS.items()})
        time.sleep(max(0, self.began + seconds - time.time()))

    def charge(self, step: Step) -> None:
        """Gives the step its costs: for each transaction, or all of them if it is a job."""
        elapsed = self.ended - self.began
        count = 1 if step.name else max(1, step.tps * elapsed)
        step.costs |= {name: float(f"{cost / count:.4g}") for name, cost in sorted(self.totals.items()) if cost}
        step.threads = self.busy_threads
        step.stolen = round(self.totals["machine stolen_us"] / 1e6 / elapsed / len(os.sched_getaffinity(0)), 4)
        for second, events in zip(step.timeline, self.seconds, strict=False):
            second |= events
        for role, pid in self.server.roots():
            peak = processes.count_in(f"/proc/{pid}/status", "VmHWM") >> 10
            step.costs[f"{role} peak_mib"] = max(peak, step.costs.get(f"{role} peak_mib", 0))
        for (role, _, name), value in self.server.metrics().items():
            if name.startswith(("store_live_bytes", "store_file_bytes", "store_index_bytes")):
                key = f"{role} {name.replace('bytes', 'mib')}"
                step.costs[key] = round(step.costs.get(key, 0) + value / 2**20, 1)


class SystemCalls:
    """Counts them with perf, where that is allowed. It slows every call, so it gets a second of its own.

    Instructions in user mode are counted beside them, where the processor's counters are within reach.
    """

    def __init__(self, server: Server, is_wanted: bool) -> None:
        self.counts: dict[str, tuple[float, float, float]] = {}
        if not is_wanted or not shutil.which("perf"):
            return
        roots = server.roots()
        pids: defaultdict[str, list[str]] = defaultdict(list)
        families = processes.families([pid for _, pid in roots])
        for role, root in roots:
            pids[role] += [str(pid) for pid in families[root] if not processes.has_ended(pid)]
        wanted = [(f"{role} {name}", event, its) for role, its in pids.items() for name, event in PERF_EVENTS.items()]
        with ThreadPoolExecutor(max(1, len(wanted))) as pool:
            list(pool.map(lambda it: self.count(*it), wanted))

    def count(self, cost: str, event: str, pids: list[str]) -> None:
        clock = f"date +%s.%N; sleep {SYSTEM_CALL_SECONDS}; date +%s.%N"
        command = ["perf", "stat", "-x,", "-e", event, "-p", ",".join(pids), "sh", "-c", clock]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        calls = done.stderr.partition(",")[0]
        if calls.isdigit():
            began, ended = map(float, done.stdout.split())
            self.counts[cost] = int(calls), began, ended

    def charge(self, step: Step, transactions_between: Callable[[float, float], float]) -> None:
        for cost, (calls, began, ended) in self.counts.items():
            if transactions := transactions_between(began, ended):
                step.costs[cost] = round(calls / transactions, 2)
