"""FOR KEY SHARE does not wait for an update of a column with a deferrable UNIQUE constraint.

No foreign key can refer to such a column, so no orphan can come of it.

Cause: only a unique index makes an update take FOR UPDATE, and a deferrable constraint's index is not unique.

Should: it waits, as for any other unique column.
"""

from harness import Cluster, main, same


def beside_an_update_of(constraint):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        writer, locker = cluster.connect(), cluster.connect()
        writer.ok(f"create table t (id int primary key, code int {constraint}); insert into t values (1, 1)")
        writer.ok("begin; update t set code = 2")
        same("FOR KEY SHARE NOWAIT", locker.query("select from t for key share nowait")[-1].state, "55P03")


def deferrable():
    beside_an_update_of("unique deferrable")


def control():
    beside_an_update_of("unique")


main(deferrable, control)
