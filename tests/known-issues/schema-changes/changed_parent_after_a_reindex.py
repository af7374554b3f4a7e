"""Under REPEATABLE READ, a child whose parent's key has changed since the snapshot gets 23503 in place of 40001, if
the key's index was rebuilt meanwhile. A retry would get 23503 too.

Cause: the new index has no entry for the old key, so the check does not find the row that has changed.

Should: 40001, as without the REINDEX.
"""

from harness import Cluster, main, same


def after(*changes):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        writer, other = cluster.connect(), cluster.connect()
        other.ok(
            """create table parent (id int primary key, code int unique); insert into parent values (1, 1);
            create table child (code int references parent (code))"""
        )
        writer.ok("begin isolation level repeatable read; select 1 from child")
        for change in changes:
            other.ok(change)
        same("the child's insert", writer.query("insert into child values (1)")[-1].state, "40001")


def reindexed():
    after("update parent set code = 2", "reindex table parent")


def control():
    after("update parent set code = 2")


main(reindexed, control)
