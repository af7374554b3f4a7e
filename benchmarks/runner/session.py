"""A server's life: it starts, and for each case is loaded, measured and audited. Then all of it is removed."""

import math
import os
import platform
import re
import shutil
import subprocess
import tempfile
import time
from argparse import Namespace
from collections.abc import Iterator
from contextlib import nullcontext
from dataclasses import replace
from pathlib import Path
from typing import Any

from . import faults, network, processes, show
from .callgrind import Callgrind
from .cases import BenchmarkError, Case
from .drivers.backup import Backup
from .drivers.driver import Driver
from .drivers.foreign import Pgledger, Sysbench, Tpcc
from .drivers.jobs import Jobs
from .drivers.null import Null
from .drivers.pgbench import Pgbench
from .drivers.queries import Queries
from .drivers.stores import Stores
from .drivers.workload import Workload
from .results import Result
from .servers import NullCluster, Server, Site, Tidepool
from .trial import Trial

DRIVERS: dict[str, type[Driver]] = {
    it.__name__.lower(): it for it in (Backup, Jobs, Null, Pgbench, Pgledger, Queries, Stores, Sysbench, Tpcc, Workload)
}
FAILURES = (BenchmarkError, OSError, subprocess.TimeoutExpired)


def run(server: Server, cases: list[Case], options: Namespace) -> Iterator[Result]:
    """Only the first case loads. The others get its data as they find it."""
    with tempfile.TemporaryDirectory(prefix="tidepool-benchmark-", dir=options.dir) as name:
        scratch = Path(name).absolute()
        scratch.chmod(0o755)  # PostgreSQL may run as another user
        try:
            with network.undelayed():
                server.start(Site(scratch / "data", options.port, options.tls), cases[0])
                callgrind = Callgrind(server) if options.instructions else None
            for case in cases:
                print(f"{case.name} on {server.label}", flush=True)
                watches = options.system_calls and not callgrind, options.bursts > 0
                trial = Trial(
                    fitted(case, server), server, scratch, options.generator, options.tls, *watches, callgrind
                )
                result = new_result(trial, options)
                try:
                    measure(trial, result, options, needs_load=case is cases[0])
                except FAILURES as error:
                    result.wrong.append(str(error))
                result.wrong += server.panics()
                print(
                    "  FAILED: " + "; ".join(result.failures()) if result.failures() else "  audit passed", flush=True
                )
                yield result
        finally:
            server.stop()
            if options.keep_logs and (logs := scratch / "data/logs").exists():
                shutil.copytree(logs, options.keep_logs / scratch.name)


def fitted(case: Case, server: Server) -> Case:
    case = paced(case, server)
    if not isinstance(server, NullCluster):
        return case
    if not case.text("rate") or not case.number("rate"):
        raise BenchmarkError("the null program needs a rate")
    return replace(case, settings=case.settings | {"driver": "null", "load": [], "then": [], "beside": ""})


def paced(case: Case, server: Server) -> Case:
    """Works out `rate` from `rate_per_thread`. A server whose threads are not named has one for each core."""
    if not case.text("rate_per_thread") or not case.number("rate_per_thread"):
        return case
    threads = server.nodes * server.threads if isinstance(server, Tidepool | NullCluster) else 0
    rate = round(case.number("rate_per_thread") * (threads or len(os.sched_getaffinity(0))))
    return replace(case, settings=case.settings | {"rate": rate})


def new_result(trial: Trial, options: Namespace) -> Result:
    case, server = trial.case, trial.server
    model = re.search(r"model name\s*: (.*)", processes.read("/proc/cpuinfo"))
    conditions: dict[str, Any] = {
        "date": time.strftime("%Y-%m-%d"),
        "processor": model[1] if model else platform.machine(),
        "cores": len(os.sched_getaffinity(0)),
        "build": server.build(),
        "tls": options.tls,
        "round_trip_us": options.round_trip_us,
    }
    limit = case.number("p99_limit_ms") if case.text("p99_limit_ms") else math.inf
    settings = {key: str(value) for key, value in case.settings.items() if value != "" and not isinstance(value, list)}
    nodes = len(server.endpoints)
    return Result(
        case.name, server.label, server.is_postgres, nodes, conditions, settings, limit if limit < math.inf else None
    )


def measure(trial: Trial, result: Result, options: Namespace, needs_load: bool) -> None:
    case, server, driver = trial.case, trial.server, DRIVERS[trial.case.text("driver")](trial)
    if needs_load:
        faults.prepare(trial)
        began = time.monotonic()
        with network.undelayed():
            driver.load()
        result.load_seconds = round(time.monotonic() - began, 1)
        print(f"  loaded in {result.load_seconds} s", flush=True)
    elif not trial.callgrind:
        server.revive()
    for statement in case.steps("then"):
        trial.do(statement)
    if case.text("restart_cache_mib") and isinstance(server, Tidepool):
        server.stop()
        server.flags["cache-mib"], began = case.text("restart_cache_mib"), time.monotonic()
        server.revive()
        print(f"  cold start in {time.monotonic() - began:.1f} s", flush=True)
    time.sleep(case.number("settle"))

    def stored() -> int:
        with network.undelayed():
            return int(trial.sql(case.text("stored"), endpoint=-1)[0])

    before = stored() if case.text("stored") else None
    with trial.callgrind.counting() if trial.callgrind else nullcontext():
        for step in driver.steps():
            result.steps.append(step)
            print("\n".join(f"  {line}" for line in show.lines(step, options.verbose, options.bursts)), flush=True)
    acknowledged, abandoned = sum(it.committed for it in result.steps), sum(it.abandoned for it in result.steps)
    if before is not None and not acknowledged <= (new := stored() - before) <= acknowledged + abandoned:
        result.wrong.append(f"{acknowledged} transactions were acknowledged, but {new} are stored")
    with network.undelayed():
        result.wrong += [f"it is not so that {check}" for check in driver.audit()]
