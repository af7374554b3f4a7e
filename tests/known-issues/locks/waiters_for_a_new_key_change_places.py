"""Two statements that wait for a row whose primary key changes can change places, and then deadlock.

Cause (a guess): each queues anew at the row's new key, and the first has taken its later rows ahead by then.

Should: the first waiter goes first, as in PostgreSQL. It is a race, so the script tries 81 times.
"""

import itertools
import time

from harness import Cluster, main, same

TABLE = """drop table if exists t; create table t (id int primary key, n int);
    insert into t select generate_series(1, 8), 0"""
STATEMENTS = [
    "with locked as (select id from t where id in (1, 3) for update) select count(*) from locked",
    "update t set n = n + 100",
]


def errors(cluster: Cluster, nodes: tuple[int, ...], change: str) -> list[str | None]:
    holder, *waiters = [cluster.connect(node) for node in nodes]
    holder.ok(TABLE)
    holder.ok(f"begin; update t set {change} where id in (1, 4, 6)")
    for waiter, statement in zip(waiters, STATEMENTS, strict=True):
        pid = waiter.one("select pg_backend_pid()")
        waiter.ok("begin; select from t")
        waiter.start(f"{statement}; commit")
        while holder.one(f"select pg_blocking_pids({pid})") == "{}":
            time.sleep(0.01)
    holder.ok("commit")
    return [waiter.collect()[-1].state for waiter in waiters]


def both_succeed(change: str) -> None:
    with Cluster(flags=["--threads", 1]) as cluster:
        for nodes in [*itertools.product(range(3), repeat=3)] * 3:
            if not same("the waiters' errors", errors(cluster, nodes, change), [None, None]):
                return


def new_key() -> None:
    both_succeed("id = id + 1000")


def control() -> None:
    both_succeed("n = 1")


main(new_key, control)
