"""After a successful `go-back`, the application gets "permission denied" for an UPDATE that both tidepool and the
old PostgreSQL had allowed it.

A migration narrows the owner's UPDATE to one column. It is made on tidepool only, as the manual says for what is
revoked from an owner.
`go-back` carries the REVOKE across, but not the GRANT on the column, so PostgreSQL ends up with privileges that
neither side ever had.

Promise: M6; docs/change-feed.md: "Add more of them on tidepool only: `go-back` gives PostgreSQL those that tidepool
has by then."

Cause (read): `RESTORATION` (import/src/way_back/suspension.rs) takes the table's ACL from tidepool, but the
columns' from PostgreSQL. `Guards::read` reads no `attacl`.

Should: the owner can still update that column.
"""

from _postgres import postgres
from _source import SMALL, cut_over, go_back, old
from harness import Cluster, expect, main
from pgwire import SqlError

SETTLE = "set role app; update payments set state = 'settled'"


def check(is_granted_on_both):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(
            "create user app; create table payments (id int primary key, state text); alter table "
            "payments owner to app; insert into payments values (1, 'open')"
        )
        assert cut_over(cluster, "--way-back")[0] == 0
        cluster.connect().ok("revoke update on payments from app; grant update (state) on payments to app")
        if is_granted_on_both:
            old().ok("grant update (state) on payments to app")
        cluster.connect().ok(SETTLE)
        assert go_back(cluster)[0] == 0
        try:
            old().ok(SETTLE)
        except SqlError as error:
            expect(False, f'on PostgreSQL, "{SETTLE}" fails: {error}')


def on_tidepool_only():
    check(False)


def control():
    check(True)


main(on_tidepool_only, control)
