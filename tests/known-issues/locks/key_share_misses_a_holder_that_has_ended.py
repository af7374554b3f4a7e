"""FOR KEY SHARE returns the row of its snapshot, though a holder of FOR UPDATE has changed it since and has already
committed.

A payment under REPEATABLE READ is then booked on an account that was closed after its snapshot. PostgreSQL gives
40001. Under READ COMMITTED the closer must commit during the statement.

Cause: nothing records under which lock a version was written. `LockRows::share_key` knows only of the commits that
it has waited for. See journal/bugs/key-share-returns-the-old-row.md.

Should: 40001.
"""

from harness import Cluster, main, same


def pay_after(closing, wanted):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        closer, payer = cluster.connect(0), cluster.connect(1)
        closer.ok("create table account (id int primary key, is_open bool); insert into account values (1, true)")
        payer.ok("begin isolation level repeatable read; select 1")
        closer.ok(f"begin; {closing} update account set is_open = false where id = 1; commit")
        same(
            "the error", payer.query("select id from account where id = 1 and is_open for key share")[-1].state, wanted
        )


def closed_under_for_update():
    pay_after("select from account where id = 1 for update;", "40001")


def control():
    pay_after("", None)


main(closed_under_for_update, control)
