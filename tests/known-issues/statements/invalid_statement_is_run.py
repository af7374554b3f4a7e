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
            create publication p for table root; create table other (id int)""")
        same(condition, client.query(f"delete from root where {condition}")[-1].state, "55000")


def subquery_with_a_union():
    refused("id in (select id from other union select 1)")


def key_under_a_cast():
    refused("id::bigint = 1")


def control():
    refused("id in (select id from other)")


main(subquery_with_a_union, key_under_a_cast, control)
