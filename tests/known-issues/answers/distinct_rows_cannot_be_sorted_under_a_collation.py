"""`array_agg(DISTINCT row(name, n) ORDER BY row(name, n))` fails with 42P10 if the name has an ICU collation.

Promise: Q1.

Cause (likely): the binder's check that a DISTINCT aggregate sorts by its arguments (query/src/bind/group.rs) does
not see through a row's collation key.

Should: PostgreSQL's answer, or 0A000.
"""

from harness import Cluster, main, same


def gathers(collation, wanted):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(
            f"""create table t (name text collate "{collation}", n int); insert into t """
            f"""values ('a', 1), ('B', 2), ('a', 1)"""
        )
        answer = client.query("select array_agg(distinct row(name, n) order by row(name, n)) from t")[-1]
        if answer.state != "0A000":
            same("the rows", answer.state or answer.rows, [(wanted,)])


def icu():
    gathers("en-x-icu", '{"(a,1)","(B,2)"}')


def control():
    gathers("C", '{"(B,2)","(a,1)"}')


main(icu, control)
