"""Two answers about a row that another transaction has changed differ from PostgreSQL's.

Causes: the owner refuses an increment whose guard fails, and grants no lock, whether or not it has waited.
And only a granted lock tells when its row was written, so a busy row's change since the snapshot goes unnoticed.

Should: the row that was waited for stays locked, and both NOWAIT and SKIP LOCKED get 40001.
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


def after_the_snapshot(option, is_held=True):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        holder, asker = cluster.connect(), cluster.connect()
        holder.ok(TABLE)
        asker.ok("begin isolation level repeatable read; select")
        holder.ok("update t set n = 1")
        if is_held:
            holder.ok("begin; select from t for update")
        same("the error", asker.query(f"select from t for update {option}")[-1].state, "40001")


def no_longer_matches():
    after_a_wait(1)


def nowait():
    after_the_snapshot("nowait")


def skip_locked():
    after_the_snapshot("skip locked")


def control():
    after_a_wait(0)
    after_the_snapshot("nowait", is_held=False)


main(no_longer_matches, nowait, skip_locked, control)
