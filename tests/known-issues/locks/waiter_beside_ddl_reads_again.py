"""A request that waits for a row runs its earlier statements again, if any DDL commits during the wait.

Its first SELECT then shows a commit that came after it was seen to wait. The DDL may be on any table.

Cause (read): a run that has had no answer yet is repeated when the definitions have changed.

Should: keep the answers of the statements before the wait, as PostgreSQL does.
"""

import time

from harness import Cluster, main, same


def first_answer_is_kept(meanwhile: str) -> None:
    with Cluster(nodes=1) as cluster:
        holder, waiter, other = cluster.connect(), cluster.connect(), cluster.connect()
        holder.ok("create table t (id int primary key, n int); insert into t values (1, 0), (2, 0), (3, 7)")
        holder.ok("begin; update t set n = n + 1 where id = 3")
        pid = waiter.one("select pg_backend_pid()")
        waiter.start(
            "select n from t where id = 1; update t set n = n + 1 where id = 2;"
            "update t set n = 2 * n where id = 3 returning n; select"
        )
        while other.one(f"select pg_blocking_pids({pid})") == "{}":
            time.sleep(0.05)
        other.ok("update t set n = 1 where id = 1")
        other.ok(meanwhile)
        holder.ok("commit")
        same("the read before the wait", waiter.collect()[0].rows, [("0",)])


def unrelated_table() -> None:
    first_answer_is_kept("create table unrelated (id int)")


def control() -> None:
    first_answer_is_kept("select")


main(unrelated_table, control)
