"""A row that another transaction has changed, so that it no longer matches, is not left locked as in PostgreSQL.

Cause: the owner refuses an increment whose guard fails, and grants no lock, whether or not it has waited.

Should: the row that was waited for stays locked.
"""

import time

from harness import Cluster, main, same

TABLE = "create table t (id int primary key, n int); insert into t values (1, 0)"


def after_a_wait(value):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        holder, waiter = cluster.connect(), cluster.connect()
        holder.ok(TABLE)
        holder.ok(f"begin; update t set n = {value}")
        pid = waiter.one("select pg_backend_pid()")
        waiter.start("begin; update t set n = n + 1 where id = 1 and n < 1")
        while holder.one(f"select pg_blocking_pids({pid})") == "{}":
            time.sleep(0.05)
        holder.ok("commit")
        waiter.collect()
        same("a try of the row", holder.query("select from t for update nowait")[-1].state, "55P03")


def no_longer_matches():
    after_a_wait(1)


def control():
    after_a_wait(0)


main(no_longer_matches, control)
