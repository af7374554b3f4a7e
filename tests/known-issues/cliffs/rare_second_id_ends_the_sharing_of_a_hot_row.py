"""A few pipelined transfers that write one more history row must not slow all the others. One in a hundred takes the
rate to a twentieth.

Each transfer credits a busy merchant and records itself with a serial id. Some also write a row with a serial id
into a second table, as for a large amount's report. The load is quick if none does, and if all do (`control`). With
1% it collapses. And after a single second with such transfers it stays collapsed: over 12 s on six nodes, and 78 s
on three with 2,000 clients, of which one waited that long.

Cause (the metrics show the ranks ending, and a cascade for every other commit; the rest is read). `RankingHabit`
(txn/src/transaction/ranking.rs) expects one list of later draws for all transactions that begin with the same
statement. A transfer with another list costs 128 + 32 of its trust, and a usual one earns 1, so more than one in
160 ends all ranks. The chain is then slow too, since `DrawingHabit::most_draws` (draws.rs) no longer takes the
usual draw for the last one. Trust falls to -512, and is earned back by count at the collapsed rate, which all
threads share.
"""

import contextlib
import random
import time

from _throng import FORK, SYNC, SlowNetwork, Throng, call, each_second, own_network, parse
from harness import PEER, Cluster, expect, main

STATEMENTS = (
    parse("begin", "begin")
    + parse("add", "update accounts set balance = balance + $2 where id = $1")
    + parse("commit", "commit")
    + parse("record", "insert into transfers (amount) values (1)")
    + parse("report", "insert into reports (amount) values (1)")
    + SYNC
)


def rates(*spells, nodes=3):
    "Each spell is the share of transfers that are reported, and its seconds. Gives the rate at the end of each."
    share = FORK.RawValue("d", spells[0][0])

    def transfer(it):
        return [
            call("begin")
            + call("add", 2 + it, -1)
            + call("add", 1, 1)
            + call("record")
            + call("report") * (random.random() < share.value)
            + call("commit")
            + SYNC
        ]

    with contextlib.nullcontext() if PEER else SlowNetwork() as net, Cluster(nodes, ["--threads", 1]) as cluster:
        cluster.connect().ok("""create table accounts (id int primary key, balance bigint not null);
            insert into accounts select generate_series(1, 5000), 0;
            create table transfers (id bigserial primary key, amount int);
                create table reports (id bigserial primary key, amount int)""")
        with Throng(cluster, nodes, transfer, setup=STATEMENTS) as first:
            first.go(), time.sleep(1), first.stop()
        with Throng(cluster, 90, transfer, setup=STATEMENTS) as clients:
            if net:
                net.round_trip(10)
            clients.go()
            seen = [each_second(clients, seconds) for share.value, seconds in spells]
            print(f"  {spells}: {seen}")
    return [sum(it[-3:]) / len(it[-3:]) for it in seen]


def keeps_up(share):
    (twin,), (got,) = rates((0, 5)), rates((share, 10))
    expect(3 * got > twin, f"{got:.0f} transfers a second if {share:.0%} are reported, and {twin:.0f} if none is")


def one_in_a_hundred():
    keeps_up(0.01)


def control():
    keeps_up(1)


def after_a_second_of_them():
    before, _, after = rates((0, 5), (0.2, 1), (0, 12), nodes=6)
    expect(
        3 * after > before,
        f"{before:.0f} transfers a second before, and {after:.0f} from 9 to 12 s after the last reported one began",
    )


own_network()
main(one_in_a_hundred, after_a_second_of_them, control)
