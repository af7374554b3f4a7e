"""A deferred UNIQUE check does not wait for an earlier writer that took the key while it was not free.

Cause: such a writer holds no lock on the key until its own check (`lock_if_free` in catalog/src/references.rs).
Nor does one that has spilled. The key stays unique.

Should: the later writer waits, and gets 23505 once the earlier one has committed.
"""

import time

from harness import Cluster, main, same


def run(seat):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        earlier, later = cluster.connect(), cluster.connect()
        earlier.ok("create table t (id int primary key, seat int unique initially deferred)")
        earlier.ok("insert into t values (1, 1)")
        earlier.ok(f"begin; insert into t values (2, {seat})")
        later.ok("delete from t where id = 1")
        later.start(f"insert into t values (3, {seat})")
        time.sleep(0.5)
        same("the errors", [earlier.query("commit")[-1].state, later.collect()[-1].state], [None, "23505"])


def key_was_taken():
    run(1)


def control():
    run(2)


main(key_was_taken, control)
