"""A way back stops at a TRUNCATE of a table that a partitioned one refers to, and at a column that PostgreSQL lacks.

The column is dropped on both sides, but on PostgreSQL first, and a payment comes in between.

Should: PostgreSQL gets the payment.
"""

from _moving import SMALL, cut_over, eventually, old
from _postgres import postgres
from harness import Cluster, expect, main

LEGS = "create table legs (id int primary key references batches)"
PARTITIONED = f"{LEGS} partition by range (id); create table legs_1 partition of legs default"
PAY, DROP = "insert into payments values (1)", "alter table payments drop fax"


def run(legs, on_tidepool, first_on_postgresql="select"):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(f"""create table payments (id int primary key, fax text); create table batches (id int primary key);
            {legs}; insert into batches values (1); insert into legs values (1)""")
        assert cut_over(cluster, "--way-back")[0]
        follower = old()
        follower.ok(first_on_postgresql)
        for statement in on_tidepool:
            cluster.connect().ok(statement)
        if not expect(eventually(lambda: follower.ok("table payments"), 8), "PostgreSQL lacks the payment"):
            print(follower.one("select pg_read_file('log')"))


def truncate():
    run(PARTITIONED, ["truncate batches, legs", PAY])


def dropped_column():
    run(LEGS, [PAY, DROP], first_on_postgresql=DROP)


def control():
    run(LEGS, ["truncate batches, legs", PAY, DROP])


main(truncate, dropped_column, control)
