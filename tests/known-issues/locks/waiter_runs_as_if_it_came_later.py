"""A request that waits for a row runs as if it had arrived later, after a failed guard or in a crowd.

What a user sees: a guarded increment matches nothing, and the request's next statement loses its place to a later
waiter. Or it joins a crowded row, and its subquery shows what was committed during the wait.

Cause: "What is left" in journal/bugs/second-run-forgets-the-wait.md.

Should: waiters keep their order, and the subquery shows the old quota.
"""

import threading
import time

from harness import Cluster, main, same

TABLES = """create table t (id int primary key, n int); insert into t values (1, 0);
    create table quota (id int primary key, n int); insert into quota values (1, 0)"""
HOLD = "begin; select from t where id = 1 for update"


def after_an_increment(guard):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        holder, first, second = cluster.connect(), cluster.connect(), cluster.connect(1)
        holder.ok(TABLES)
        holder.ok(HOLD)
        first.start(f"update quota set n = n - 1 where id = 1 and {guard}; update t set n = n * 10 + 1 where id = 1")
        time.sleep(0.5)
        second.start("update t set n = n * 10 + 2 where id = 1")
        time.sleep(0.5)
        holder.ok("commit")
        assert not first.collect()[-1].state and not second.collect()[-1].state
        same("the waiters, in the order in which they wrote", holder.one("select n from t"), "12")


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


def failed_guard():
    after_an_increment("n > 0")


def crowded_row():
    beside(8)


def control():
    after_an_increment("n >= 0")
    beside(0)


main(failed_guard, crowded_row, control)
