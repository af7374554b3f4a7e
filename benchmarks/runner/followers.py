"""What follows a cluster while it is measured. Each ends with the run, and returns a note for the report."""

import json
import subprocess
import threading
import time
from collections.abc import Callable

from .cases import BenchmarkError
from .servers import Site, Tidepool
from .trial import Trial

BOOKS = "SELECT sum(id::numeric * balance) FROM accounts; SELECT count(*) FROM transfers"
STANDBY_PORTS = 1000


def follow_feed(trial: Trial, cluster: Tidepool, is_over: threading.Event) -> str:
    """A slot, whose consumer checks that it gets every transfer."""
    endpoints = ",".join(f"{host}:{port}" for host, port in cluster.endpoints)
    command = [str(cluster.program), "workload", "follow", f"--endpoints={endpoints}"]
    consumer = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=trial.environment()
    )
    cluster.strangers.append(("consumer", consumer))
    is_over.wait()
    found = json.loads(consumer.communicate()[0])
    if not found["is_complete"]:
        raise BenchmarkError(f"the feed differs from the table: {found}")
    return "feed: {transfers} transfers, lag p50 {lag_p50_ms} ms, p99 {lag_p99_ms}, most {lag_max_ms}".format(**found)


def replay_on_standby(trial: Trial, cluster: Tidepool, early: str, archive: str, is_over: threading.Event) -> str:
    """Once the run is over, a standby of the same shape starts from an early copy of the archive, and catches up."""
    is_over.wait()
    standby = Tidepool("standby", cluster.program, cluster.nodes, cluster.threads)
    standby.login = cluster.login
    port = cluster.endpoints[0][1] + STANDBY_PORTS
    standby.start(Site(folder=trial.scratch / "standby", port=port, uses_tls=False), trial.case)

    def ask(sql: str) -> list[str]:
        variables = trial.environment() | {"PGPORT": str(port)}
        return subprocess.run(["psql", "-XAt"], input=sql, env=variables, capture_output=True, text=True).stdout.split()

    def follow_until(place: str, is_done: Callable[[], bool]) -> float:
        command = [str(cluster.program), "standby", f"--dir={standby.folder}", f"--from={place}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as follower:
            if not (follower.stdout and follower.stdout.readline()):
                raise BenchmarkError("the standby failed")
            began = time.monotonic()
            while follower.poll() is None and not is_done():
                time.sleep(0.1)
            follower.terminate()
            return time.monotonic() - began

    try:
        follow_until(early, lambda: True)
        before = int(ask(BOOKS)[1])
        books, totals = trial.sql(BOOKS), "SELECT sum(total) FROM branches; SELECT max(id) FROM transfers"
        goal = trial.sql(totals)
        seconds = follow_until(archive, lambda: ask(totals) == goal)
        follow_until(archive, lambda: ask(BOOKS) == books)
        return f"standby: {(int(books[1]) - before) / seconds:,.0f} transfers a second, for {seconds:.1f} s"
    finally:
        standby.stop()
