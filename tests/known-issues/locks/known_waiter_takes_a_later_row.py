"""K13 on the real system: a statement that waits for one of a list of keys also takes a row that was inserted after
it began.

What a user sees: B's `UPDATE t ... WHERE id IN (1, 2)` waits for row 1. There is no row 2. Once B is seen to wait,
row 2 is inserted and committed. B updates both, where
PostgreSQL updates one. No fault and no race. docs/compatibility.md states it.

Promise: T3 (READ COMMITTED is PostgreSQL's).

Cause (read): `lock_keys` in crates/sql/query/src/execute/lock_listed.rs waits with no snapshot, and asks for the
later keys again afterwards.

Should: a statement takes only rows that were there when it began.
"""

from _two import has_answered
from harness import Cluster, main, same


def race(statement, wanted):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        a, b, c = cluster.connect(0), cluster.connect(1), cluster.connect(0)
        a.ok("create table t (id int primary key, n int); insert into t values (1, 0)")
        a.ok("begin; update t set n = 1 where id = 1")
        b.start(statement)
        assert not has_answered(b, 0.5)
        c.ok("insert into t values (2, 0)")
        a.ok("commit")
        same(statement, b.collect()[0].tag, wanted)


def update():
    race("update t set n = 9 where id in (1, 2)", "UPDATE 1")


def for_update():
    race("select from t where id in (1, 2) for update", "SELECT 1")


def control():
    race("update t set n = 9 where id < 3", "UPDATE 1")


main(update, for_update, control)
