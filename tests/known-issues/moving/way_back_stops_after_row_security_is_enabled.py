"""PostgreSQL stops following, and `go-back` refuses, after a migration enables row security on a table that already
had FORCE at the cutover.

The migration is made on both sides, as the manual says. It adds no FORCE.

Promise: M6; docs/change-feed.md: the cutover suspends FORCE ROW LEVEL SECURITY.

Cause (read): `SUSPENSION` (import/src/way_back/suspension.rs) lifts FORCE only where row security is enabled at
that moment.

Should: PostgreSQL gets the payment.
"""

from _postgres import needs_postgresql, postgres
from _source import SMALL, cut_over, last_error, old, within
from harness import Cluster, expect, main

needs_postgresql(16)


def check(before):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(
            (
                "create user app; create table payments (id int primary key); alter table payments "
                "owner to app, force row level security"
            )
            + before
        )
        assert cut_over(cluster, "--way-back")[0] == 0
        for side in old(), cluster.connect():
            side.ok("alter table payments enable row level security; create policy own on payments using (true)")
        cluster.connect().ok("insert into payments values (1)")
        expect(within(10, lambda: old().ok("table payments")), f"PostgreSQL lacks the payment: {last_error(old())}")


def enabled_later():
    check("")


def control():
    check(", enable row level security")


main(enabled_later, control)
