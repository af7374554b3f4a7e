"""What the scripts on backups and standbys share."""

import contextlib
import os
import subprocess
import time

from harness import PASSWORD, TIDEPOOL
from pgwire import Lost, SqlError


@contextlib.contextmanager
def running(cluster, *args):
    """Runs a command of the cluster's in the background. Yields the process, and a function that gives all that it
    has said."""
    path = f"{cluster.scratch}/{args[0]}-{time.time_ns()}.log"
    with open(path, "w") as log:
        env = dict(os.environ, TIDEPOOL_PASSWORD=PASSWORD, TIDEPOOL_DIR=cluster.dir)
        process = subprocess.Popen([TIDEPOOL, *args], env=env, stdout=log, stderr=log)
    try:
        yield process, lambda: open(path, errors="replace").read()
    finally:
        process.kill()
        process.wait()


def until(holds, what, seconds=60):
    deadline = time.time() + seconds
    while True:
        try:
            if holds():
                return
        except (Lost, SqlError):
            pass
        assert time.time() < deadline, f"waited in vain until {what}"
        time.sleep(0.2)


def ask(cluster, sql, node=0):
    """The first value of a query, on a connection of its own."""
    client = cluster.connect(node)
    try:
        return client.one(sql)
    finally:
        client.close()


def stop(cluster):
    for name in cluster.processes():
        cluster.kill(name)


@contextlib.contextmanager
def standby_of(first, second):
    """Archives `first`, and has `second` follow. Yields the place, and the backup's process."""
    place = first.scratch + "/place"
    with running(first, "backup", "--to", place, "--follow") as (backup, _):
        until(lambda: first.cli("restore", "--from", place, "--dry-run").returncode == 0, "the backup is complete")
        with running(second, "standby", "--from", place) as (_, said):
            until(lambda: "serves reads" in said(), "the standby serves")
            yield place, backup


def catch_up(first, second):
    """Returns once the standby has all that the first site has committed."""
    name = "mark_" + os.urandom(4).hex()
    first.connect().ok(f"create table {name}()")
    until(lambda: ask(second, f"select to_regclass('{name}')"), "the standby has caught up")
