"""A statement that has waited and finished is run again because a LATER statement's increment matches no row. It
then takes rows that it must not.

What a user sees: B sends, in one query string, a statement that waits for row 1, and after it a guarded increment
(`UPDATE quota SET n = n - 1 WHERE id = 1 AND n > 0`) that matches nothing. Meanwhile A deletes row 1, inserts
another under that key, and commits. In PostgreSQL B finds no row.
Here B changes or deletes the new one. In the same way it takes rows that were inserted during its wait, and it
loses its place to a later waiter.
This also happens after B's transaction has had answers. The manual admits a second run only for a duplicate insert
or a crowded row, and only before the first answer.
No fault and no race.

Promise: T14 (a statement never takes another row for the one it waited for), T15 (waiters keep their order), T3.

Cause (read; the control agrees): the increment is a false premise, so `Session::fail`
(crates/sql/session/src/gate.rs) gives up the locks and runs all the input again, with
new snapshots. `View::take_doubt_of` (crates/compute/txn/src/transaction/identity.rs) has used up the note of the
wait by then, so the second run knows nothing of it.

Should: the first statement's answer is what it was at the end of its wait, or 40001.
"""

from _two import has_answered, outcome
from harness import Cluster, main, same

NO_ROW = "update quota set n = n - 1 where id = 1 and n > 0"
ONE_ROW = "update quota set n = n + 1 where id = 1"
REPLACE = "delete from t where id = 1; insert into t values (1, 7)"
TABLES = """create table t (id int primary key, n int); insert into t values (1, 0);
            create table quota (id int primary key, n int); insert into quota values (1, 0)"""


def race(first, second, meanwhile, wanted, is_midway=False):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok(TABLES)
        a.ok("begin; update t set n = 1 where id = 1")
        if is_midway:
            b.ok("begin; select * from quota")
        b.start(f"{first}; {second}")
        assert not has_answered(b, 0.5)
        a.ok(meanwhile + "; commit")
        results = b.collect()
        if results[-1].state != "40001":
            same(first, outcome(results[0]), wanted)


def replaced_row():
    race("update t set n = 100 where id = 1", NO_ROW, REPLACE, "UPDATE 0")


def replaced_row_in_midway():
    race("delete from t where id = 1", NO_ROW, REPLACE, "DELETE 0", is_midway=True)


def inserted_row():
    race("delete from t where id < 10", NO_ROW, "insert into t values (2, 0)", "DELETE 1")


def control():
    race("update t set n = 100 where id = 1", ONE_ROW, REPLACE, "UPDATE 0")


def order_of_waiters():
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        a, b, c = cluster.connect(0), cluster.connect(1), cluster.connect(0)
        a.ok(TABLES)
        a.ok("begin; select from t for update")
        b.start(f"update t set n = n * 10 + 1 where id = 1; {NO_ROW}")
        assert not has_answered(b, 0.5)
        c.start("update t set n = n * 10 + 2 where id = 1")
        assert not has_answered(c, 0.5)
        a.ok("commit")
        b.collect(), c.collect()
        same("the waiters, in the order in which they wrote", a.one("select n from t"), "12")


main(replaced_row, replaced_row_in_midway, inserted_row, order_of_waiters, control)
