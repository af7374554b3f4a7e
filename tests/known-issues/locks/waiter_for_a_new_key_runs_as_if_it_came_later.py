"""A statement that has waited for a row whose primary key then changes can answer as if it had come after that.

That shows if its transaction has had no answer yet, and the holder has also changed others of its rows.

Cause: it follows the new key by running again, with a new snapshot (`hides_abort`).

Should: go on under its first snapshot, as PostgreSQL does.
"""

import time

from harness import Cluster, main, same

TABLES = """create table t (id int, day int, n int, primary key (id, day)) partition by list (day);
    create table t1 partition of t for values in (1); create table t2 partition of t for values in (2);
    insert into t values (1, 2, 0), (5, 2, 0)"""


def waits_for(change: str) -> str | None:
    """The SQLSTATE of an update that has waited for a holder who also moves its second row."""
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        holder, waiter = cluster.connect(), cluster.connect()
        holder.ok(TABLES)
        holder.ok(f"begin; update t set {change} where id = 1; update t set day = 1 where id = 5")
        pid = waiter.one("select pg_backend_pid()")
        waiter.start("update t set n = n + 100")
        while holder.one(f"select pg_blocking_pids({pid})") == "{}":
            time.sleep(0.05)
        holder.ok("commit")
        return waiter.collect()[-1].state


def new_key_hides_a_move() -> None:
    same("the waiter", waits_for("id = 11"), "40001")


def control() -> None:
    same("the waiter", waits_for("n = 1"), "40001")


main(new_key_hides_a_move, control)
