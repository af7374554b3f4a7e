"""Under `increments = lazy`, a few repeated idempotency keys must not slow the later transfers. They leave a tenth of
the rate or less, for minutes.

Each transfer is sent a statement at a time: it debits an account, adds to the fee account, and records itself with
a serial id and a unique key. For one second, a fifth of them repeat a key that was committed long ago, as when a
gateway sends a file again. That is some 20 transfers. All later keys are new, but the rate stays at that of plain
row locks or below.

Promise: hot rows don't make throughput collapse (the brief). docs/increments.md takes bookings only from a table on
which deadlocks *keep* happening, "for a while". Here no two transactions insert one key, and PostgreSQL has no
deadlock at all.

Cause (the deadlocks are counted by the metrics; the rest is read). A duplicate is met after the draw, so it wants
the shared row to itself (`lock_without_turns`, txn/src/transaction/turns.rs), and two of them deadlock. Each victim
adds COST_OF_DEADLOCK to its thread's `TurnHabit`. With two, the thread books nothing for 2,000 to 4,000
transactions, and each of those has the row to itself, so one such thread slows all. The debt is paid by count and
not by time, at the collapsed rate, which all threads share: the more threads, the longer it lasts. The trust for
sharing a draw (COST_OF_DETOUR) comes back in the same way.
"""

import contextlib
import random
import time

from _throng import FORK, SYNC, SlowNetwork, Throng, call, each_second, own_network, parse, simple
from harness import PEER, Cluster, expect, main

STATEMENTS = (
    parse("debit", "update accounts set balance = balance - 1 where id = $1")
    + parse("fee", "update fees set total = total + 1 where id = 1")
    + parse("record", "insert into transfers (key) values ($1)")
    + SYNC
)


def recovers(share_of_duplicates):
    share = FORK.RawValue("d", 0)

    def transfer(_):
        key = random.randint(1, 5000) if random.random() < share.value else random.getrandbits(62)
        return [
            simple("begin"),
            call("debit", random.randint(1, 20000)) + SYNC,
            call("fee") + SYNC,
            call("record", key) + SYNC,
            simple("commit"),
        ]

    with contextlib.nullcontext() if PEER else SlowNetwork() as net, Cluster(flags=["--threads", 1]) as cluster:
        c = cluster.connect()
        c.ok("""create table accounts (id int primary key, balance bigint not null);
            insert into accounts select generate_series(1, 20000), 0;
                create table fees (id int primary key, total bigint not null); insert into fees values (1, 0);
                create table transfers (id bigserial primary key, key bigint unique);
                    insert into transfers (key) select generate_series(1, 5000)""")
        c.ok(f"alter database {cluster.database} set tidepool.increments = lazy")
        with Throng(cluster, 90, transfer, setup=STATEMENTS) as clients:
            if net:
                net.round_trip(5)
            clients.go()
            before = each_second(clients, 7)
            share.value = share_of_duplicates
            time.sleep(1)
            share.value = 0
            after = each_second(clients, 15)
            print(f"  before {before}, after {after}, {clients.stop()}")
    before, after = sum(before[-3:]) / 3, sum(after[-5:]) / 5
    expect(
        3 * after > before,
        f"{before:.0f} transfers a second before, and {after:.0f} from 10 to 15 s after the last duplicate",
    )


def after_a_second_of_duplicates():
    recovers(0.2)


def control():
    recovers(0)


own_network()
main(after_a_second_of_duplicates, control)
