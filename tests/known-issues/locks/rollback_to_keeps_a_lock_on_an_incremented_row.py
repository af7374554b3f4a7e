"""ROLLBACK TO does not give back a DELETE's or FOR UPDATE's lock, if the row was incremented before the savepoint.

What a user sees, with default settings: `UPDATE accounts SET balance = balance + 1; SAVEPOINT s; DELETE ...;
ROLLBACK TO s`.
Only the UPDATE's lock should be left, which lets foreign keys' checks pass. But until the transaction ends, every
insert of a child
waits, FOR KEY SHARE NOWAIT gets 55P03, and SKIP LOCKED leaves the row out. The same follows a FOR UPDATE that is
rolled back,
an EXCEPTION block, and a DELETE that matches nothing. PostgreSQL lets all of them pass, and so does `increments =
locked`.

Promise: T15 (ROLLBACK TO frees row locks, unless spilled), T3, T7 (`committing` has no waits that `locked` lacks).

Cause (read; the control shows that the increment decides): a reservation leaves `Slot::mode` empty. So
`State::note_requested` in
crates/compute/txn/src/transaction/locks.rs notes no upgrade, `record_lock` sets no `weaker`, and neither `undo`
(savepoints.rs) nor
`unlock_all_unused` has a mode to weaken the lock to.

Should: the insert of the child goes through at once, and SKIP LOCKED returns the row.
"""

from harness import Cluster, main, same


def attempt(*undone, increments="committing"):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok("""create table accounts (id int primary key, balance bigint); insert into accounts values (1, 100);
                create table postings (account int references accounts)""")
        a.ok(f"set tidepool.increments = {increments}")
        for sql in ("begin", "update accounts set balance = balance + 1 where id = 1", *undone):
            a.ok(sql)
        b.ok("set lock_timeout = '3s'")
        same("SKIP LOCKED", b.ok("select id from accounts for key share skip locked"), [("1",)])
        same("the error of an insert of a child", b.query("insert into postings values (1)")[-1].state, None)


DELETE = "savepoint s", "delete from accounts where id = 1", "rollback to s"


def delete():
    attempt(*DELETE)


def for_update():
    attempt("savepoint s", "select * from accounts where id = 1 for update", "rollback to s")


def handler():
    attempt(
        "do $$ begin delete from accounts where id = 1; raise 'no'; exception when raise_exception then null; end $$"
    )


def no_match():
    attempt("delete from accounts where id = 1 and balance = 0")


def control():
    attempt(*DELETE, increments="locked")


main(delete, for_update, handler, no_match, control)
