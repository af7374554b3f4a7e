"""A request that waits for a row runs as if it had arrived later.

What a user sees: a request increments one row and waits for a second, and a later writer of the first row goes ahead
of it. Or it reads, and then waits to increment. If a GRANT or a node's death comes meanwhile, its read shows what was
committed during the wait. So may those of a request that joins a crowd. The outcome is always that of a later arrival.

Cause: a commit's claims are all or nothing (node/src/transactions/acquire.rs), and a second run takes new snapshots.
journal/waiting-with-a-commit-in-hand.md has the fixes that were tried.

Should: writers keep their order, and the read shows the old quota.
"""

import time

from harness import Cluster, main, same

TABLES = """create table t (id int primary key, n int); insert into t values (1, 0);
    create table quota (id int primary key, n int); insert into quota values (1, 0); create table log (n int)"""
HOLD = "begin; select from t where id = 1 for update"
INCREMENT = "update t set n = n + 1 where id = 1"


def after_an_increment(setting):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        holder, first, second = cluster.connect(), cluster.connect(), cluster.connect(1)
        holder.ok(TABLES)
        holder.ok(HOLD)
        first.ok(f"set tidepool.increments = {setting}")
        first.start(f"update quota set n = n + 1 where id = 1; {INCREMENT}")
        time.sleep(0.5)
        second.start("update quota set n = n * 10 + 2 where id = 1")
        time.sleep(0.5)
        holder.ok("commit")
        assert not first.collect()[-1].state and not second.collect()[-1].state
        same("the writers, in the order in which they wrote", holder.one("select n from quota"), "12")


def after_a_read(meanwhile):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        admin, holder, waiter = cluster.connect(), cluster.connect(), cluster.connect(1)
        holder.ok(TABLES)
        holder.ok(HOLD)
        pid = waiter.one("select pg_backend_pid()")
        waiter.start(f"select n from quota; {INCREMENT}; insert into log values (1)")
        while admin.one(f"select pg_blocking_pids({pid})") == "{}":
            time.sleep(0.05)
        admin.ok(meanwhile)
        holder.ok("update quota set n = 1; commit")
        same("the quota that the waiter read", waiter.collect()[0].rows, [("0",)])


def commit_in_hand():
    after_an_increment("committing")


def earlier_statement():
    after_a_read("grant select on log to public")


def control():
    after_an_increment("locked")
    after_a_read("select")


main(commit_in_hand, earlier_statement, control)
