"""DETACH PARTITION fails with 55006 while the same connection has a cursor open on the partitioned table.

ATTACH PARTITION works there, but gives 55006 in place of 42809 for a table that is attached already.

Cause: each lock that keeps a table's users out is refused if the connection itself uses that table, or one that it
lies in (`refuse_if_in_use`).

Should: both end as in PostgreSQL.
"""

from harness import Cluster, main, same

TABLES = """create table t (day int) partition by list (day); create table t3 (day int);
    create table t1 partition of t for values in (1); create table t2 partition of t for values in (2);
    insert into t values (1), (2)"""
CURSOR = "declare c cursor for select * from t"


def ends(before: str, statement: str, state: str | None = None) -> None:
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok(TABLES)
        client.ok(f"begin; {before}")
        same(statement, client.query(statement)[-1].state, state)


def detach() -> None:
    ends(CURSOR, "alter table t detach partition t2")


def attach_twice() -> None:
    ends(CURSOR, "alter table t attach partition t2 for values in (2)", "42809")


def control() -> None:
    ends(f"{CURSOR}; close c", "alter table t detach partition t2")
    ends(CURSOR, "alter table t attach partition t3 for values in (3)")


main(detach, attach_twice, control)
