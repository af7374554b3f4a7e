"""A request that waits for a table does not hold its earlier increments and inserts, so a later writer goes first.

Cause: a wait to enter a table goes ahead of the premises (`may_go_ahead` in txn/src/transaction/requests.rs).

Should: the later writer waits, as in PostgreSQL, without a queue at every busy row whenever DDL closes a table.
"""

import time

from harness import Cluster, main, same


def row_is_held(update: str) -> None:
    with Cluster(nodes=1) as cluster:
        holder, waiter = cluster.connect(), cluster.connect()
        holder.ok("create table t (id int primary key, n int); insert into t values (1, 0); create table log (id int)")
        holder.ok("begin; lock log in exclusive mode")
        pid = waiter.one("select pg_backend_pid()")
        waiter.start(f"update t set {update} where id = 1; insert into log values (1)")
        while holder.one(f"select pg_blocking_pids({pid})") == "{}":
            time.sleep(0.05)
        same("a try of the row", holder.query("select from t for update nowait")[-1].state, "55P03")


def increment() -> None:
    row_is_held("n = n + 1")


def control() -> None:
    row_is_held("n = 2 * n")


main(increment, control)
