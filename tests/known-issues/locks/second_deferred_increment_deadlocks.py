"""Under `deferred`, two transactions that only increment a row deadlock, if each does so twice.

What a user sees: the fee table is declared `increments = deferred`, "and the application need not change". Two
transactions each
book two fees, `UPDATE fees SET total = total + 1 WHERE id = 1`. No one reads the row, and it has no bound. The
first one's second
UPDATE waits, and the other's gets 40P01. Without the declaration, and in PostgreSQL, both commit.
One that increments twice also waits for every other open increment, and all later increments queue behind it.

Promise: T8 (open increments wait only if a bound is in doubt; docs/guarantees.md: "only if one of them does more
than increment").

Cause (read; the control shows that the second increment decides): `Transaction::increment` in
crates/compute/txn/src/transaction/locks.rs declines a row whose slot has any write (`slot.newest().is_some()`),
also if that is
an increment. The statement then takes an ordinary lock, which waits for the other's reservation while it keeps its
own.

Should: all increments are answered at once, and both transactions commit.
"""

import select

from harness import Cluster, expect, main, same


def attempt(rows):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        both = cluster.connect(0), cluster.connect(1)
        both[0].ok(
            "create table fees (id int primary key, total bigint) with (increments = deferred); "
            "insert into fees values (1, 0), (2, 0)"
        )
        for c in both:
            c.ok(f"begin; update fees set total = total + 1 where id = {rows[0]}")
        for c in both:
            c.start(f"update fees set total = total + 1 where id = {rows[1]}")
            expect(select.select([c.s], [], [], 3)[0], "an increment waits for another, though there is no bound")
        for c in reversed(both):
            same("the error of an increment", c.collect()[-1].state, None)
            c.query("commit")
        same("the fees", both[0].one("select sum(total) from fees"), "4")


def same_row_twice():
    attempt((1, 1))


def control():
    attempt((1, 2))


main(same_row_twice, control)
