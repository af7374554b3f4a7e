"""A waiting UPDATE by a unique key changes another row, which took over the awaited row's keys and then moved.

The rows are alike but for their keys. The UPDATE waits for an earlier row meanwhile, so several commits fit in.

Cause: the marks of a move keep only their last time (journal/bugs/twin-passes-for-a-moved-row.md).

Should: leave the twin alone, or fail with 40001.
"""

import time

from harness import Cluster, main, same


def run(twins_balance):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        holder, mover, waiter = (cluster.connect() for _ in range(3))
        holder.ok(f"""create table t (id int primary key, code text unique, balance int);
            insert into t values (0, 'a', 0), (1, 'x', 0), (2, 'y', {twins_balance})""")
        holder.ok("begin; select from t where id = 0 for update")
        waiter.start("update t set balance = balance + 100 where code in ('a', 'x')")
        time.sleep(1)
        mover.ok("update t set id = 11, code = 'old' where id = 1")
        mover.ok("update t set id = 1, code = 'x' where id = 2")
        mover.ok("update t set id = 12 where id = 1")
        holder.ok("commit")
        answer = waiter.collect()[-1]
        assert answer.state in (None, "40001"), answer
        same("the twin's balance", holder.one("select balance from t where id = 12"), str(twins_balance))


def twin():
    run(0)


def control():
    run(1)


main(twin, control)
