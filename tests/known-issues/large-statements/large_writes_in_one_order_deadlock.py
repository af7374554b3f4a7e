"""Large writes that all take their rows in the order of the key get 40P01, with no fault. With
`max_parallel_workers = 0` they never do.

Five clients each run single statements on overlapping ranges of 3,000 or 6,000 keys.

Breaks "Rows count as locked in the order in which one thread would take them ... So transactions that lock in one
order meet no new deadlock" (docs/large-writes.md).

Cause (read, not proved): a statement's workers hold later rows while an earlier piece waits, and give them back
only if that worker's own wait fails
(`LOCK_PATIENCE` in crates/sql/query/src/execute/delegating/worker.rs). `victims` in
crates/compute/node/src/coordinator/deadlock.rs ends the youngest wait of a cycle,
and does not prefer a worker's. If that is the wait of another statement's own session, its client gets 40P01.

Should: all of them succeed, one after another.

It is a race: one statement in three to ten fails. Each case runs for up to 25 s.
"""

import collections
import random
import threading
import time

from harness import Cluster, expect, main

UPDATE = "update t set n = n + 1 where id between {} and {}"
MERGE = "merge into t using generate_series({}, {}) g on id = g when matched then update set n = n + 1"
UPSERT = "insert into t select g, 0 from generate_series({}, {}) g on conflict (id) do update set n = t.n + 1"
RANGES = [(0, 2999), (0, 5999), (3000, 5999), (3000, 8999), (6000, 8999)]


def race(statements, setting="select"):
    with Cluster(nodes=3, flags=["--threads", 1], cache_mib=128) as cluster:
        cluster.connect().ok(
            "create table t (id bigint primary key, n bigint); insert into t select "
            "generate_series(0, 8999), 0; analyze t"
        )
        outcomes, end = collections.Counter(), time.time() + 25

        def write(number):
            client = cluster.connect(number % 3, timeout=120)
            client.ok(setting)
            while time.time() < end and outcomes["40P01"] < 3:
                outcomes[client.query(random.choice(statements).format(*random.choice(RANGES)))[-1].state or "ok"] += 1

        threads = [threading.Thread(target=write, args=(number,)) for number in range(5)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        print(+outcomes, flush=True)
        assert outcomes["ok"] > 0
        expect(
            outcomes["40P01"] == 0,
            f"{outcomes['40P01']} of {sum(outcomes.values())} statements that lock in one order got 40P01",
        )


def updates():
    race([UPDATE])


def merges():
    race([MERGE])


def upserts():
    race([UPSERT])


def all_kinds():
    race([UPDATE, MERGE, UPSERT])


def control():
    race([UPDATE, MERGE, UPSERT], "set max_parallel_workers = 0")


main(updates, merges, upserts, all_kinds, control)
