"""A DELETE that matches nothing leaves its lock on a row that the transaction has updated, so children of that row
must wait.

`UPDATE account SET balance = ... WHERE id = 1; DELETE FROM account WHERE id = 1 AND balance = 0` deletes nothing.
Yet until the commit the row is
locked as if deleted: an insert of a child waits, and can deadlock. In PostgreSQL it goes ahead.

Promise: T3.

Cause: `unlock_all_unused` (txn/src/transaction/locks.rs) does not take a written row's lock back to the weaker one.

Should: the child goes in at once.
"""

from harness import Cluster, main, same


def beside(statements):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        holder, payer = cluster.connect(0), cluster.connect(1)
        holder.ok(
            "create table account (id int primary key, balance int); insert into account values (1, 100); "
            "create table posting (account int references account)"
        )
        holder.ok("begin; update account set balance = balance - 10 where id = 1;" + statements)
        same("the error", payer.query("set lock_timeout = 1000; insert into posting values (1)")[-1].state, None)


def delete_if_empty():
    beside("delete from account where id = 1 and balance = 0")


def control():
    beside("")


main(delete_if_empty, control)
