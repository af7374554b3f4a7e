"""`UPDATE parent SET n = n + 1 WHERE id = 1` is not refused for a published partition that lacks a replica
identity, and so breaks the subscriber.

Any other spelling of that UPDATE fails, as on PostgreSQL. The increment commits and goes into the feed. A
PostgreSQL subscriber can't apply it, and stops there for good, so it
gets no later change of any table. If the partition has a row filter on a column outside the identity, the
subscriber instead keeps a wrong row, with no error.
That breaks "A published table needs a primary key or a REPLICA IDENTITY to be updated" and "PG subscribers work"
(docs/change-feed.md). The known issue is about empty tables.

Cause (read): `check_replica_identity` in `crates/sql/query/src/bind/modify.rs` lets a statement pass if any one
partition has an identity, and leaves the rest to
`TableWriter::written`, where "every write ends". `Shortcut::Routed` in `plan/shortcut.rs` writes without a
`TableWriter`, and `IncrementPlan::find` does not look at `layout.published`.

Should: 55000 or 42P10, and the subscriber goes on with the same rows.
"""

import time

from _postgres import postgres
from harness import PASSWORD, PEER, Cluster, expect, main, same

TABLES = """create table totals (id int primary key, cents int) partition by range (id);
    create table totals_a partition of totals for values from (0) to (10); create table totals_b partition of \
totals for values from (10) to (20);
    create table marks (id int primary key)"""
NO_IDENTITY = "alter table totals_a replica identity nothing; create publication books for table totals, marks"
FILTER = "create publication books for table totals_a where (cents >= 100), totals_b, marks"


def scenario(publication, update, state, shown="true"):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        teller = cluster.connect()
        teller.ok(f"{TABLES}; insert into totals values (1, 100), (11, 100); {publication}")
        if PEER:
            return same("the error", teller.query(update)[-1].state, state)
        with postgres() as subscriber:
            subscriber.ok(TABLES)
            subscriber.ok(
                f"create subscription copy connection 'host=127.0.0.1 port={cluster.port} dbname=tidepool "
                f"user=tidepool password={PASSWORD}' publication books"
            )
            assert wait_for(
                lambda: subscriber.one("select count(*) from pg_subscription_rel where srsubstate <> 'r'") == "0", 60
            ), "the first copy does not end"
            same("the error", teller.query(update)[-1].state, state)
            teller.ok("insert into marks values (1)")
            if expect(
                wait_for(lambda: subscriber.ok("table marks"), 20),
                "the subscriber has stopped: a later commit has not come in 20 s",
            ):
                same(
                    "the subscriber's rows",
                    subscriber.ok("select * from totals order by id"),
                    teller.ok(f"select * from totals where {shown} order by id"),
                )


def wait_for(test, seconds):
    deadline = time.time() + seconds
    while not test() and time.time() < deadline:
        time.sleep(0.2)
    return bool(test())


def subscriber_stops():
    scenario(NO_IDENTITY, "update totals set cents = cents + 5 where id = 1", "55000")


def row_leaves_the_filter():
    scenario(FILTER, "update totals set cents = cents - 5 where id = 1", "42P10", "cents >= 100")


def control():
    scenario(NO_IDENTITY, "update totals set cents = 105 where id = 1", "55000")


main(subscriber_stops, row_leaves_the_filter, control)
