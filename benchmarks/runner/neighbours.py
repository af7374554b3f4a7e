"""Others on the same machine, or of the same database: programs that take the cores, and crowds of clients."""

import json
import multiprocessing
import os
import random
import signal
import subprocess
import threading
import time
from contextlib import suppress

from . import processes
from .cases import BenchmarkError
from .trial import Trial

FLOOD_DATABASE = "flood"


def hog_cores(busy: float, period: float, is_over: threading.Event, goes_first: bool) -> None:
    """Takes each core for `busy` seconds at random moments, once in a `period` on average."""
    start = multiprocessing.get_context("spawn").Process
    hogs = [start(target=hog, args=(core, busy, period, goes_first), daemon=True) for core in os.sched_getaffinity(0)]
    for each in hogs:
        each.start()
    is_over.wait()
    for each in hogs:
        each.kill()
        each.join()


def hog(core: int, busy: float, period: float, goes_first: bool) -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.sched_setaffinity(0, {core})
    if goes_first:  # as a virtual machine's host does, it takes the core whoever else wants it
        with suppress(OSError):
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    parent = os.getppid()
    while os.getppid() == parent:
        time.sleep((period - busy) * random.uniform(0.5, 1.5))
        until = time.monotonic() + busy
        while time.monotonic() < until:
            pass


def log_in(trial: Trial, clients: int, uses_tls: bool) -> None:
    """They stand for other machines, so their own work has the lowest priority."""
    script = trial.scratch / "login.sql"
    script.write_text("SELECT balance FROM accounts WHERE id = 1")
    command = ["nice", "-n19", "pgbench", "-n", "-t1", f"--file={script}"]
    crowd = [
        subprocess.Popen(
            [*command, f"-c{count}", f"-j{count}"],
            env=trial.environment(node) | ({"PGSSLMODE": "require"} if uses_tls else {}),
            stdout=subprocess.DEVNULL,
        )
        for node, count in enumerate(trial.clients_by_endpoint(clients))
    ]
    if sum(abs(pgbench.wait()) for pgbench in crowd):
        raise BenchmarkError("a client failed")


def time_operator(trial: Trial, logins: int) -> str:
    """A superuser runs psql so many times, one after the other."""
    times = []
    for _ in range(logins):
        began = time.monotonic()
        processes.run(["psql", "-Xc", "SELECT"], trial.environment() | {"PGSSLMODE": "require"})
        times.append(time.monotonic() - began)
    return f"the operator's slowest login {max(times):.2f} s"


def workload(trial: Trial, verb: str) -> list[str]:
    endpoints = trial.variables()["endpoints"]
    return [str(trial.generator), "workload", verb, f"--endpoints={endpoints}", f"--database={FLOOD_DATABASE}"]


def prepare_flood(trial: Trial) -> None:
    """A flood posts to a bank of its own, so that the measured one's books can still be checked."""
    trial.sql(f"DROP DATABASE IF EXISTS {FLOOD_DATABASE}; CREATE DATABASE {FLOOD_DATABASE}")
    processes.run([*workload(trial, "load"), f"--accounts={trial.case.text('accounts')}"], trial.environment())


def flood(trial: Trial, clients: int, seconds: int) -> list[int]:
    """Posts payday as fast as it is answered. Returns each second's transfers."""
    command = [*workload(trial, "run"), f"--clients={clients}", f"--seconds={seconds}", "--brief-audit"]
    return [second["transfers"] for second in json.loads(processes.run(command, trial.environment()))["timeline"]]


def light_load(trial: Trial, clients: int, seconds: int) -> str:
    """A few clients log in beside the case's, and each posts five transfers a second to the flood's bank."""
    flags = [f"--clients={clients}", f"--rate={5 * clients}", f"--seconds={seconds}", "--jobs=1", "--brief-audit"]
    summary = json.loads(processes.run([*workload(trial, "run"), *flags], trial.environment()))
    return f"light clients, ms: p50 {summary['p50_ms']}, p99 {summary['p99_ms']}, max {summary['max_ms']}"
