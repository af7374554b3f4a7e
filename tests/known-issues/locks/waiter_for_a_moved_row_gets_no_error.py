"""A statement that has waited for a row, which its holder has moved to another partition, can go on without 40001.

It then answers as if it had come after the holder: it finds no row by the old key, or finds the row in its new place.
That is so for UPDATE, DELETE, MERGE and all four row locks.

Causes: a move to another partition leaves the same mark as a change of the primary key, after which PostgreSQL follows
the row. So a transaction whose client has had no answer yet runs again (`hides_abort`). And a statement that names the
partition itself and the whole key takes the row for deleted, without a look at the mark (`is_gone` in `lock_current`).

Should: 40001. That takes a mark of its own, or a change of key within a partition would give needless errors.
"""

import time

from harness import Cluster, main, same

TABLES = """create table t (id int, day int, n int, primary key (id, day)) partition by list (day);
    create table t1 partition of t for values in (1); create table t2 partition of t for values in (2);
    insert into t values (1, 2, 0)"""


def waits_for_a_move(statement: str, *, has_had_an_answer: bool) -> None:
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        holder, waiter = cluster.connect(), cluster.connect()
        holder.ok(TABLES)
        holder.ok("begin; update t set day = 1")
        pid = waiter.one("select pg_backend_pid()")
        if has_had_an_answer:
            waiter.ok("begin; select count(*) from t")
        waiter.start(statement)
        while holder.one(f"select pg_blocking_pids({pid})") == "{}":
            time.sleep(0.05)
        holder.ok("commit")
        same(statement, waiter.collect()[-1].state, "40001")


def second_run_finds_no_row() -> None:
    waits_for_a_move("select * from t where id = 1 and day = 2 for update", has_had_an_answer=False)


def second_run_finds_the_row() -> None:
    waits_for_a_move("delete from t where id = 1", has_had_an_answer=False)


def whole_key_of_the_partition() -> None:
    waits_for_a_move("update t2 set n = 1 where id = 1 and day = 2", has_had_an_answer=True)


def control() -> None:
    waits_for_a_move("select * from t where id = 1 and day = 2 for update", has_had_an_answer=True)


main(second_run_finds_no_row, second_run_finds_the_row, whole_key_of_the_partition, control)
