"""A request that waits for a row runs as if it had arrived later, if it has its commit in hand or joins a crowd.

What a user sees: a request increments one row and waits for a second, and a later writer of the first row goes ahead
of it. Or it joins a crowded row, and its subquery shows what was committed during the wait.

Cause: a commit's claims are all or nothing (node/src/transactions/acquire.rs), and "What is left" in
journal/bugs/second-run-forgets-the-wait.md.

Should: writers keep their order, and the subquery shows the old quota.
"""

import threading
import time

from harness import Cluster, main, same

TABLES = """create table t (id int primary key, n int); insert into t values (1, 0);
    create table quota (id int primary key, n int); insert into quota values (1, 0)"""
HOLD = "begin; select from t where id = 1 for update"


def after_an_increment(setting):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        holder, first, second = cluster.connect(), cluster.connect(), cluster.connect(1)
        holder.ok(TABLES)
        holder.ok(HOLD)
        first.ok(f"set tidepool.increments = {setting}")
        first.start("update quota set n = n + 1 where id = 1; update t set n = n + 1 where id = 1")
        time.sleep(0.5)
        second.start("update quota set n = n * 10 + 2 where id = 1")
        time.sleep(0.5)
        holder.ok("commit")
        assert not first.collect()[-1].state and not second.collect()[-1].state
        same("the writers, in the order in which they wrote", holder.one("select n from quota"), "12")


def beside(others):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        holder, waiter, is_over = cluster.connect(), cluster.connect(1), threading.Event()
        holder.ok(TABLES)
        request = "update t set n = n + 1 where id = 1 returning (select n from quota where id = 1), n"

        def crowd(client):
            while not is_over.is_set():
                client.ok(request)

        threads = [threading.Thread(target=crowd, args=[cluster.connect(n % 2)], daemon=True) for n in range(others)]
        for thread in threads:
            thread.start()
        for quota in range(4):
            time.sleep(0.2)
            waiter.ok(request)
            holder.ok(HOLD)
            waiter.start(request)
            time.sleep(0.5)
            holder.ok("update quota set n = n + 1; commit")
            if not same("the quota that the waiter read", waiter.collect()[0].rows[0][0], str(quota)):
                break
        is_over.set()
        for thread in threads:
            thread.join()


def commit_in_hand():
    after_an_increment("committing")


def crowded_row():
    beside(8)


def control():
    after_an_increment("locked")
    beside(0)


main(commit_in_hand, crowded_row, control)
