"""A transaction that LOCK ... IN EXCLUSIVE MODE waits for deadlocks if it locks that table in another mode."""

import time

from harness import Cluster, main, same


def run(first, then):
    with Cluster(nodes=1) as cluster:
        holder, waiter = cluster.connect(), cluster.connect()
        holder.ok("create table b (id int primary key, n int); insert into b values (1, 0)")
        holder.ok(f"begin; {first}")
        waiter.start("begin; lock b in exclusive mode; commit")
        time.sleep(0.4)
        same("the errors", [holder.query(f"{then}; commit")[-1].state, waiter.collect()[-1].state], [None, None])


def writer_locks_in_row_share_mode():
    run("update b set n = 1", "lock b in row share mode")


def share_becomes_exclusive():
    run("lock b in share row exclusive mode", "lock b in exclusive mode")


def writer_locks_in_exclusive_mode():
    run("update b set n = 1", "lock b in exclusive mode")


def control():
    run("update b set n = 1", "select from b for update")


main(writer_locks_in_row_share_mode, share_becomes_exclusive, writer_locks_in_exclusive_mode, control)
