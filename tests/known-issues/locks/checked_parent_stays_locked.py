"""A statement that matches no row leaves that row locked, if a foreign key's check of it came earlier in the same
batch.

What a user sees: a client sends `INSERT INTO payment ...; UPDATE account ... WHERE id = 1 AND balance < 0` in one
query string or
DO block, inside a transaction. The UPDATE says UPDATE 0. Yet until the transaction ends others' updates of that
account wait, and
SKIP LOCKED passes over it. In PostgreSQL only FOR KEY SHARE is held, which keeps no update out. There is no fault
and no race.

Promise: T3 (only the listed extra waits), Q1 (SKIP LOCKED gives other rows).

Cause (read; the control agrees): the check is only a `Premise::Present`, and `State::needs`
(crates/compute/txn/src/transaction/locks.rs) lets the stronger
lock stand in for it. `record_lock` then has no `weaker` lock to note, so `unlock_all_unused` keeps the strong one.

Should: the row is left with the foreign key's lock alone.
"""

from _two import outcome
from harness import Cluster, main, same

INSERT = "insert into payment values (1, 1)"


def after(*queries):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok("""create table account (id int primary key, balance int, note text); insert into account values (1, 10);
                create table payment (id int primary key, account int references account)""")
        a.ok("begin")
        for query in queries:
            a.ok(query)
        b.ok("set lock_timeout = '1s'")
        same("SKIP LOCKED", b.ok("select id from account for no key update skip locked"), [("1",)])
        same("UPDATE", outcome(b.query("update account set balance = 5 where id = 1")[0]), "UPDATE 1")


UPDATE = "update account set note = 'overdrawn' where id = 1 and balance < 0"


def one_string():
    after(f"{INSERT}; {UPDATE}")


def block():
    after(f"do $$ begin {INSERT}; {UPDATE}; end $$")


def control():
    after(INSERT, UPDATE)


main(one_string, block, control)
