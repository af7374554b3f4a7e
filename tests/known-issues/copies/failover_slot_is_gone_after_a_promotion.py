"""A slot that was made with `failover` is gone after a promotion.

Should: the promoted cluster has the slot.
"""

from _sites import second_site
from harness import main, same


def make_slot(cluster):
    client = cluster.connect()
    client.ok("create table payments (id int primary key); create publication feed for table payments")
    client.ok("select pg_create_logical_replication_slot('feed', 'pgoutput', false, false, true)")


def pay(cluster):
    cluster.connect().ok("insert into payments values (1)")


def run(how):
    with second_site(how, make_slot, pay) as heir:
        same("the slots", heir.connect().ok("select slot_name from pg_replication_slots"), [("feed",)])


def promotion():
    run("promote")


def control():
    run("restart")


main(promotion, control)
