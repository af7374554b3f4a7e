"""LOCK TABLE waits without bound for a dead node that can't be evicted, since two stores' disks hang.

Cause: closing a table's lock counts as a wait for a lock (journal/bugs/forwarded-commit-waits-without-bound.md).

Should: an answer or an error within 30 s of silence, as a write gets.
"""

import os
import select
import subprocess
import time

from harness import Cluster, expect, main

os.environ["TIDEPOOL_TOLERATED_SILENCE_MS"] = "1500"


def run(statement):
    with Cluster(nodes=3, flags=["--threads", 1]) as cluster:
        client = cluster.connect(0)
        client.ok("create table t (id int primary key); insert into t values (1)")
        cluster.connect(1).ok("table t")
        client.ok("begin; lock table t; commit")
        cluster.connect(1).ok("table t")
        client.ok("begin; table t")
        stores = ",".join(str(cluster.processes()[name]["pid"]) for name in ("store1", "store2"))
        delay = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=100s"]
        tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", stores, *delay])
        try:
            time.sleep(1)
            assert tracer.poll() is None, "strace can't delay the syncs"
            cluster.kill("node1")
            client.start(statement)
            if expect(select.select([client.s], [], [], 45)[0], f"{statement}: no answer after 45 s"):
                print(client.collect())
        finally:
            tracer.kill()


def lock_table():
    run("lock table t")


def control():
    run("insert into t values (2)")


main(lock_table, control)
