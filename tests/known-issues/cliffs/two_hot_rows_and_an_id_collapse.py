"""A pipelined transfer that adds to two hot rows and records itself must be about as quick as one that adds to one. It
is 5 to 40 times slower.

A fee account and a branch's total would be such rows. 96 clients on loopback get 300 to 1,300 commits a second,
where 10,000 are possible. With 4 ms between the servers it is about 50, and some wait for 15 s. The good state
exists, and is as quick as with one row: a load that begins gently mostly reaches it. But a disturbance of one
second then ends it, and the rate stays down. The control's ids have a CACHE, and so need no order.

Promises: increments that are sent whole overlap (docs/increments.md); hot rows don't make throughput collapse (the
brief).

Cause. With `chains=off` or `forecasts=off` the rate is that of one row, and the metrics show two cascades for each
commit, and no ranks. The rest is read. A transfer that does not rank asks for both rows at once, each with a
forecast. The two chains then have different orders, so followers form cycles, are declined or time out, and run
again. Such a transaction is not `is_fit_to_rank` (txn/src/transaction/ranking.rs). And one that a row has sent to
its chain has `could_rank` only on that row (`acquire.rs`), so the other row's `NeedForChain`
(cache/src/followers.rs) counts it as a reader. Each row thus keeps the other's chain going.
"""

import time

from _throng import SYNC, Throng, call, each_second, parse, simple
from harness import Cluster, expect, main

STATEMENTS = (
    parse("begin", "begin")
    + parse("add", "update totals set n = n + 1 where id = $1")
    + parse("commit", "commit")
    + parse("record", "insert into entries (amount) values (1)")
    + SYNC
)


def transfers(*rows):
    return lambda it: [
        call("begin") + b"".join(call("add", row or 10 + it) for row in rows) + call("record") + call("commit") + SYNC
    ]


def rate(rows, begins_gently=False, disturbance=None, cache=1):
    with Cluster(flags=["--threads", 1]) as cluster:
        cluster.connect().ok(
            "create table totals (id int primary key, n bigint not null); "
            "insert into totals select generate_series(1, 5000), 0;"
            "create table entries (id bigserial primary key, amount int)"
        )
        cluster.connect().ok(f"alter sequence entries_id_seq cache {cache}")
        for node in range(3 * begins_gently):
            with Throng(cluster, 1, transfers(*rows), setup=STATEMENTS, nodes=[node]) as first:
                first.go(), time.sleep(1), first.stop()
        with Throng(cluster, 96, transfers(*rows), setup=STATEMENTS) as clients:
            clients.go()
            rates = each_second(clients, 3)
            if disturbance:
                with Throng(cluster, 12, lambda _: [simple(disturbance)]) as others:
                    others.go(), time.sleep(1), others.stop()
            rates += each_second(clients, 8)
            print(f"  rows {rows}: {rates} {clients.stop()}")
        return sum(rates[-4:]) / 4


def keeps_up(**how):
    twin, got = rate((1, None), **how), rate((1, 5000), **how)
    expect(3 * got > twin, f"with two hot rows {got:.0f} a second, and with one {twin:.0f}")


def from_the_start():
    keeps_up()


def after_a_disturbance():
    keeps_up(begins_gently=True, disturbance="update totals set n = n + 1 where id = 1 returning n")


def control():
    keeps_up(cache=1000)


main(from_the_start, after_a_disturbance, control)
