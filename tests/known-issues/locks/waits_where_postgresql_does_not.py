"""Four pairs of transactions wait for each other, or deadlock, where PostgreSQL or the manual lets both pass.

Causes: SHARE MODE closes the writers' table lock, which only one can do. A request has entered the tables of its later
statements when it waits. DROP TABLE of a partition leaves its parent open. A read by a unique key turns the
transaction's reservations in that table into locks.
"""

import time

from harness import Cluster, main, same

TABLES = """create table t (id int primary key, n int, code int unique); insert into t values (1, 0, 1), (2, 0, 2);
    create table other (id int primary key, n int); insert into other values (1, 0);
    create table days (day int) partition by list (day);
    create table first partition of days for values in (1); create table second partition of days for values in (2)"""
INCREMENT = "update t set n = n + 1 where id = 1"
DEFERRED = f"set local tidepool.increments = deferred; {INCREMENT}"


def run(before, request, after):
    with Cluster(nodes=1) as cluster:
        holder, other = cluster.connect(), cluster.connect()
        holder.ok(TABLES)
        holder.ok(f"begin; {before}")
        other.ok("begin; table t")
        other.start(f"{request}; commit")
        time.sleep(0.5)
        same("the errors", [holder.query(f"{after}; commit")[-1].state, other.collect()[-1].state], [None, None])


def two_share_locks():
    run("lock t in share mode", "lock t in share mode nowait", "select")


def table_of_a_later_statement():
    run(INCREMENT, f"{INCREMENT}; update other set n = n + 1 where id = 1", "alter table other add note text")


def partitions_dropped_one_by_one():
    run("drop table second", "select count(*) from days", "drop table first")


def read_beside_deferred_increments():
    run(DEFERRED, f"set local lock_timeout = 200; {DEFERRED}; select n from t where code = 2", "select")


def control():
    run(INCREMENT, INCREMENT, "alter table other add note text")


main(
    two_share_locks, table_of_a_later_statement, partitions_dropped_one_by_one, read_beside_deferred_increments, control
)
