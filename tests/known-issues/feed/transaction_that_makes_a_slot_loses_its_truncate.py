"""A transaction that has once asked whether there is a slot, and then makes the first one, sends no TRUNCATE,
message or outbox event. Its other rows come. No error.

New since 3175e4f6. Breaks C1 (a slot gets every commit whole). PostgreSQL would refuse to make the slot
(25001), which is right too.

Cause (read): `duty_of` (catalog/src/feed.rs) keeps "no slot" for the whole transaction. A new slot waits for all
others who have entered FEED_LOCK, but not for its own maker, and
`create_slot` lets that through since it has no writes.
"""

from harness import Cluster, main, same


def run(first):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        c = cluster.connect()
        c.ok(
            "create table rates (id int primary key); insert into rates values (1); create table outbox "
            "(id int primary key); create publication books for all tables"
        )
        c.ok(f"begin; {first}")
        made = c.query("select pg_create_logical_replication_slot('watch', 'test_decoding', true)")[-1]
        if made.state == "25001":
            return
        c.ok(
            "truncate rates; insert into rates values (1); insert into outbox values (1); delete from "
            "outbox; select pg_logical_emit_message(true, 'p', 'done'); commit"
        )
        sent = " ".join(row[0] for row in c.ok("select data from pg_logical_slot_get_changes('watch', null, null)"))
        same(
            "what the feed lacks",
            [it for it in ["rates: TRUNCATE", "rates: INSERT", "outbox: INSERT", "content:done"] if it not in sent],
            [],
        )


def after_a_message():
    run("select pg_logical_emit_message(true, 'p', 'begun')")


def after_an_undone_event():
    run("savepoint s; insert into outbox values (1); delete from outbox; rollback to s")


def control():
    run("select 1")


main(after_a_message, after_an_undone_event, control)
