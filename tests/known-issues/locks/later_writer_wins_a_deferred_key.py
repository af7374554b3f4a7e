"""A deferred UNIQUE check does not wait for an earlier writer that took the key while a third one had it locked.

Cause: that writer could get no share of the key without a wait (`lock_if_free` in catalog/src/references.rs).
Nor does one that has spilled take a share. The key stays unique.

Should: the later writer waits, and the earlier one commits.
"""

import time

from harness import Cluster, main, same


def run(ending):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        first, earlier, later = cluster.connect(), cluster.connect(), cluster.connect()
        first.ok("create table t (id int primary key, seat int unique initially deferred)")
        first.ok(f"begin; insert into t values (1, 1); {ending}")
        earlier.ok("begin; insert into t values (2, 1)")
        first.ok("rollback; delete from t")
        later.start("insert into t values (3, 1)")
        time.sleep(0.5)
        same("the earlier one's error", earlier.query("commit")[-1].state, None)


def key_was_locked():
    run("")


def control():
    run("commit")


main(key_was_locked, control)
