"""With default settings and only two waiters, the first loses its place if its increment no longer fits when its turn
comes.

A leaves 40 in an account. B has waited first, to take up to 70 (GREATEST), or 70 if it is there (WHERE). C has
waited after B, to pay in. B must run before C, as in PostgreSQL and under `locked`. It runs after C, and takes
money that arrived behind it.

Promises: "Waiters for a row keep their order" (docs/connections.md); GREATEST "takes an ordinary lock when it
reaches the bound", and a second writer waits "as under `locked`, except where no client can tell"
(docs/increments.md).

Cause (read): `RowLocks::wake` (cache/src/row_locks.rs) answers such a waiter `Refused`, and gives the row to the
next in the same pass. `Transaction::increment` (txn/src/transaction/increments.rs) returns false, and the
statement's ordinary lock joins the end of the queue.
"""

from _two import has_answered
from harness import PEER, Cluster, expect, main

ROUNDS = 8


def two_waiters(setting, debit, wanted):
    with Cluster() as cluster:
        a, b, c = all = [cluster.connect(node) for node in range(3)]
        a.ok(
            "create table accounts (id int primary key, balance int check (balance >= 0)); "
            "insert into accounts values (1, 0)"
        )
        for each in [] if PEER else all:
            each.ok(f"set tidepool.increments = {setting}")
        wrong = []
        for _ in range(ROUNDS):
            a.ok("update accounts set balance = 100 where id = 1")
            a.ok("begin")
            a.ok("update accounts set balance = balance - 60 where id = 1")
            for waiter, statement in (b, debit), (c, "update accounts set balance = balance + 500 where id = 1"):
                waiter.start(statement)
                assert not has_answered(waiter, 0.4)
            a.ok("commit")
            b.collect()
            c.collect()
            wrong += {a.one("select balance from accounts")} - {wanted}
        # PostgreSQL itself lets the second pass once in a while.
        expect(
            len(wrong) <= ROUNDS // 2,
            f"in {len(wrong)} of {ROUNDS} rounds the later waiter went first: {wrong[:1]} in place of {wanted}",
        )


def up_to_the_bound(setting="committing"):
    two_waiters(setting, "update accounts set balance = greatest(balance - 70, 0) where id = 1", "500")


def if_it_is_there(setting="committing"):
    two_waiters(setting, "update accounts set balance = balance - 70 where id = 1 and balance >= 70", "540")


def control():
    up_to_the_bound("locked")


main(up_to_the_bound, if_it_is_there, control)
