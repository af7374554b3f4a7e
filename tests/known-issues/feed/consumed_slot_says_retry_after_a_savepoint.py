"""A transaction that has consumed a slot still gets 40001 ("retry"), if any error was rolled back to a savepoint in
between. The retry finds nothing, and the changes are gone.

A consumer takes changes with pg_logical_slot_get_changes, and skips a duplicate under a savepoint. Its COMMIT then
meets a conflict.

Promise: "once one has moved ... a slot ..., its transaction fails with 08007 where it would say retry"
(docs/change-feed.md); C2, T2.

Cause (read): `Block::qualify` (session/src/block.rs) takes `has_committed_part` at the first error of any kind,
though the transaction goes on.
"""

from harness import Cluster, expect, main

TAKE = "select count(*) from pg_logical_slot_get_changes('watch', null, null) where data like '%payments%'"


def run(between):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        c, other = cluster.connect(), cluster.connect()
        c.ok(
            "create table payments (id int primary key); create table seen (id int primary key, "
            "n int); insert into seen values (1, 0)"
        )
        c.ok("select pg_create_logical_replication_slot('watch', 'test_decoding')")
        c.ok("insert into payments values (1)")
        c.ok("begin isolation level serializable; select * from seen")
        assert c.one(TAKE) == "1"
        c.query(f"savepoint s; {between}")
        c.ok("rollback to s; insert into seen values (2, 0)")
        other.ok("update seen set n = 1 where id = 1")
        state = c.query("commit")[-1].state
        assert state, "there was no conflict"
        expect(state == "08007" or c.one(TAKE) == "1", f"the commit got {state}, and the retry finds no payment")


def after_a_duplicate():
    run("insert into seen values (1, 0)")


def control():
    run("select 1")


main(after_a_duplicate, control)
