"""A request that waits for a row in a crowd runs as if it had arrived later.

What a user sees: a request increments one row and waits for a second, and a later writer of the first row goes ahead
of it. Or it reads, and then waits to increment. If a GRANT or a node's death comes meanwhile, its read shows what was
committed during the wait. The outcome is always that of a later arrival, so only a view of the waits can tell it
from a slow network.

Cause: a crowd is not sent back to wait at its statements (cache/src/stalls.rs). A commit's claims are all or nothing,
and a second run takes new snapshots.
journal/waiting-with-a-commit-in-hand.md has the fixes that were tried.

Should: writers keep their order, and the read shows the old quota.
"""

import time

from harness import Cluster, main, same

TABLES = """create table t (id int primary key, n int); insert into t values (1, 0);
    create table quota (id int primary key, n int); insert into quota values (1, 0); create table log (n int)"""
HOLD = "begin; select from t where id = 1 for update"
INCREMENT = "update t set n = n + 1 where id = 1"


def crowd(cluster, size):
    waiters = [cluster.connect() for _ in range(size)]
    for waiter in waiters:
        waiter.start("select from t where id = 1 for key share")
    time.sleep(0.5)
    return waiters


def after_an_increment(others):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        holder, first, second = cluster.connect(), cluster.connect(), cluster.connect(1)
        holder.ok(TABLES)
        holder.ok(HOLD)
        _waiters = crowd(cluster, others)
        pid = first.one("select pg_backend_pid()")
        first.start(f"update quota set n = n + 1 where id = 1; {INCREMENT}")
        while second.one(f"select pg_blocking_pids({pid})") == "{}":
            time.sleep(0.05)
        second.start("update quota set n = n * 10 + 2 where id = 1")
        time.sleep(0.5)
        holder.ok("commit")
        assert not first.collect()[-1].state and not second.collect()[-1].state
        same("the writers, in the order in which they wrote", holder.one("select n from quota"), "12")


def after_a_read(others):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        admin, holder, waiter = cluster.connect(), cluster.connect(), cluster.connect(1)
        holder.ok(TABLES)
        holder.ok(HOLD)
        _waiters = crowd(cluster, others)
        pid = waiter.one("select pg_backend_pid()")
        waiter.start(f"select n from quota; {INCREMENT}; insert into log values (1)")
        while admin.one(f"select pg_blocking_pids({pid})") == "{}":
            time.sleep(0.05)
        admin.ok("grant select on log to public")
        holder.ok("update quota set n = 1; commit")
        same("the quota that the waiter read", waiter.collect()[0].rows, [("0",)])


def commit_in_hand():
    after_an_increment(16)


def earlier_statement():
    after_a_read(16)


def control():
    after_an_increment(3)
    after_a_read(3)


main(commit_in_hand, earlier_statement, control)
