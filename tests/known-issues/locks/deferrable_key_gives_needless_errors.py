"""A deferrable UNIQUE constraint gives two errors that PostgreSQL does not.

Causes: its check locks only the key, and does not wait for an open writer of the other row. And ON CONFLICT with no
target refuses a partition's deferrable key before it has looked at the primary key, which is new since `69d893fa`.

Should: both inserts succeed.
"""

import time

from harness import Cluster, main, same


def beside_a_writer(first):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        writer, inserter = cluster.connect(), cluster.connect()
        writer.ok("create table t (code int unique deferrable, n int); insert into t values (1, 0)")
        writer.ok(f"begin; update t set {first}")
        inserter.start("insert into t values (1, 0)")
        time.sleep(1)
        writer.ok("update t set code = 4; commit")
        same("the error", inserter.collect()[0].state, None)


def key_is_given_up_later():
    beside_a_writer("n = 5")


def conflict_in_a_partition():
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok("""create table whole (id int primary key, code int) partition by list (id);
            create table part partition of whole default; alter table part add unique (code) deferrable;
            insert into whole values (1, 1)""")
        same("the error", client.query("insert into whole values (1, 2) on conflict do nothing")[-1].state, None)


def control():
    beside_a_writer("code = 3")


main(key_is_given_up_later, conflict_in_a_partition, control)
