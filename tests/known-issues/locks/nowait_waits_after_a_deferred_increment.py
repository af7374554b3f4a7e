"""NOWAIT and SKIP LOCKED wait without bound for another transaction, after a deferred increment in the same table.

What a user sees: two open transactions have incremented a row of a table with `increments = deferred`. One then
asks for
`FOR UPDATE NOWAIT` or `FOR UPDATE SKIP LOCKED`, as it would to avoid the deadlock that the manual warns of. It gets
no answer
until the other transaction ends. It need not even want that row: a search of other rows with SKIP LOCKED waits too.

Promise: T15 (NOWAIT and SKIP LOCKED never wait for a row).

Cause (read; the control shows that its own increment decides): `Program::fix_moment` calls
`View::lock_deferred_increments`, and
`lock_reserved` in crates/compute/txn/src/transaction/view.rs turns the reservations into locks with
`WaitPolicy::Wait`,
whatever the statement's own policy is.

Should: each statement is answered at once, with rows or with an error.
"""

import select

from harness import Cluster, expect, main

INCREMENT = "update tills set total = total + 1 where id = 1"


def attempt(sql, own=INCREMENT):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok(
            "create table tills (id int primary key, total bigint) with (increments = deferred); "
            "insert into tills values (1, 0), (2, 0), (3, 0)"
        )
        b.ok("begin; " + INCREMENT)
        a.ok("begin; " + own)
        a.start(sql)
        expect(select.select([a.s], [], [], 5)[0], f"no answer in 5 s to: {sql}")
        b.ok("commit")
        a.collect()


def nowait():
    attempt("select * from tills where id = 1 for update nowait")


def skip_locked():
    attempt("select * from tills order by id limit 1 for update skip locked")


def other_rows():
    attempt("select * from tills where id > 1 for update skip locked")


def control():
    attempt("select * from tills where id = 1 for update nowait", own="select 1")


main(nowait, skip_locked, other_rows, control)
