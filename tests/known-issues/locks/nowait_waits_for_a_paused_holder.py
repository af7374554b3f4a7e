"""NOWAIT and SKIP LOCKED wait while the node of the row's holder is paused.

Cause: the row's owner asks that node whether the holder is still open (journal/bugs/locks-end-one-by-one.md).

Should: answer during the pause, which is too short for an eviction.
"""

import os
import select

from harness import Cluster, expect, main

os.environ["TIDEPOOL_TOLERATED_SILENCE_MS"] = "1500"


def run(option, is_paused=True):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        asker, holder = cluster.connect(0), cluster.connect(1)
        asker.ok("create table jobs (id int primary key); insert into jobs values (1), (2)")
        holder.ok("begin; select from jobs where id = 1 for update")
        asker.ok("begin; table jobs")

        def is_answered(row):
            asker.start(f"select from jobs where id = {row} for update {option}")
            return select.select([asker.s], [], [], 0.7)[0] and asker.collect()

        if is_paused:
            cluster.pause("node1")
        assert is_answered(2), "even a free row needs the paused node"
        expect(is_answered(1), f"FOR UPDATE {option} has no answer after 0.7 s")


def nowait():
    run("NOWAIT")


def skip_locked():
    run("SKIP LOCKED")


def control():
    run("NOWAIT", is_paused=False)


main(nowait, skip_locked, control)
