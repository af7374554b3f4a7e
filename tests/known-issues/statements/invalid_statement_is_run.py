"""A write of no rows passes a published partition without a replica identity, under some conditions.

Cause: PostgreSQL asks each partition that its planner has not ruled out. Where we can't tell whether it would, we ask
only at a row. docs/compatibility.md lists those conditions.

Should: 55000.
"""

from harness import Cluster, main, same


def refused(condition):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok("""create table root (id int primary key, n int) partition by list (id);
            create table unfit partition of root default; alter table unfit replica identity nothing;
            create publication p for table root; create table other (id int);
            create function one() returns int immutable language plpgsql as 'begin return 1; end'""")
        same(condition, client.query(f"delete from root where {condition}")[-1].state, "55000")


def immutable_function():
    refused("n = one()")


def arm_with_no_row():
    refused("id in (select id from other union select 1 where false)")


def control():
    refused("id in (select id from other)")


main(immutable_function, arm_with_no_row, control)
