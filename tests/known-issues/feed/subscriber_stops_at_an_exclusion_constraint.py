"""One small, ordinary transaction on a table with an EXCLUDE constraint stops a PostgreSQL subscriber for good.
That includes the way back of an import.

A table of rates has periods that must not overlap. A transaction locks the first period, shortens or deletes the
second, and then extends the first. The feed sends
the first row first, since that was touched first, and with its final period. The subscriber still has the second,
and fails with 23P01 at each try. No later
commit of any table reaches it, unless an operator skips the whole transaction or drops the constraint. The
publication is a plain one. No fault is needed.

Promise: "Other systems follow a tidepool database as they would follow PostgreSQL 15", and `go-back` returns with
all commits (docs/change-feed.md). The order of
first touch is stated there, but with the assurance that a value is given up before it is taken, and with no word of
this.

Cause (read): `add_changes` in crates/sql/feed/src/capture/window.rs orders rows only by `handovers`, which come
from unique indexes (`add_roles` in capture/tables.rs).
`spilled` and `without_colliding_transients`, in the same file, do mind exclusion constraints. So the same
transaction gets through if it is large.

Should: a subscriber with the publisher's own schema can apply every transaction.
"""

import time

from _postgres import SOURCE, command, needs_postgresql, postgres
from _subscriber import replicate
from harness import PEER, Cluster, expect, main, same
from pgwire import Conn

SCHEMA = """
create table rates (id int primary key, days int4range, percent int, exclude using gist (days with &&));
insert into rates values (1, '[0,10)', 3), (2, '[10,20)', 4)"""
PERIODS = "select id, days from rates order by id"
LOCK_AND_EXTEND = (
    "select from rates where id = 1 for update; update rates set days = '[15,20)' where id = 2; "
    "update rates set days = '[0,15)' where id = 1"
)


def check(transaction, *wanted):
    same("the copy", replicate(SCHEMA, transaction, PERIODS), list(wanted))


def locks_and_then_extends():
    check(LOCK_AND_EXTEND, ("1", "[0,15)"), ("2", "[15,20)"))


def takes_over_a_deleted_period():
    check(
        (
            "update rates set percent = 5 where id = 1; delete from rates where id = 2; update "
            "rates set days = '[0,20)' where id = 1"
        ),
        ("1", "[0,20)"),
    )


def draft_gets_its_period_last():
    check(
        (
            "insert into rates values (3, null, 5); update rates set days = '[10,15)' where id = 2; "
            "update rates set days = '[15,20)' where id = 3"
        ),
        ("1", "[0,10)"),
        ("2", "[10,15)"),
        ("3", "[15,20)"),
    )


def way_back():
    if PEER:
        return
    needs_postgresql(15)
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster, postgres() as old:
        old.ok(SCHEMA)
        cluster.cli(*command(cluster, "--follow", "--cut-over", "--way-back"), check=True)
        cluster.connect().ok(f"begin; {LOCK_AND_EXTEND}; commit")
        old, deadline = Conn(SOURCE, "postgres", db="bank"), time.time() + 20
        while old.ok(PERIODS)[0][1] != "[0,15)" and time.time() < deadline:
            time.sleep(0.2)
        errors = old.one("select sum(apply_error_count) from pg_stat_subscription_stats")
        expect(
            old.ok(PERIODS)[0][1] == "[0,15)",
            f"after 20 s the old PostgreSQL lacks the commit, and has failed {errors} times to apply it",
        )


def control():
    check(LOCK_AND_EXTEND.split("; ", 1)[1], ("1", "[0,15)"), ("2", "[15,20)"))


main(locks_and_then_extends, takes_over_a_deleted_period, draft_gets_its_period_last, way_back, control)
