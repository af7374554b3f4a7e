"""A deferred UNIQUE check does not wait for an earlier, open writer of its key.

What a user sees: A inserts a key, then B inserts it too and commits. PostgreSQL has B wait, and fail once A commits.
Here B commits at once, and A's COMMIT gets 23505. The key stays unique.

Cause (read): `find_duplicate` (catalog/src/references.rs) locks the key only when the check is made.

Should: A commits, and B gets 23505.
"""

import time

from harness import Cluster, main, same


def run(when):
    with Cluster(nodes=2) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok(f"create table t (k int unique deferrable initially {when})")
        a.ok("begin; insert into t values (1)")
        b.start("insert into t values (1)")
        time.sleep(1)
        same("(A, B)", (a.query("commit")[-1].state, b.collect()[-1].state), (None, "23505"))


def deferred():
    run("deferred")


def control():
    run("immediate")


main(deferred, control)
