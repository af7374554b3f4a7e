"""After a transaction's end has been acknowledged, SKIP LOCKED on another node still passes over its row, and
NOWAIT gets 55P03. This includes K50.

What a user sees: one program, with one transaction at a time, takes the only job, commits or rolls back, hears the
answer, and asks again through another node. No job is found.
- `join_and_leave`: default settings, while another node leaves on SIGTERM and joins again, as in a rolling restart.
  A race: a few times in each run.
- `paused_owner` (K50): the row's owner is paused for 1.2 s, with `--tolerated-silence-ms 1500`. Shows for about a
  third of the rows, in about a third of the pauses.

Promise: B3 (a transaction that starts after a commit was acknowledged sees it), Q1 (SKIP LOCKED gives other rows),
and "A lock ends before its holder's client hears" in
crates/compute/node/README.md.

Cause (read): crates/compute/node/src/transactions/parting.rs. `let_go` answers at once if
`!shard.standing.is_open()`. That is right after an eviction, which drops all locks, but
a join or a leave keeps them, and the next taker can overtake the release. `has_parted_for_too_long` answers after 1
s, though the owner may live and keep the lock.

Should: the row is free for everyone once the client has been answered.
"""

import collections
import itertools
import os
import random
import signal
import threading
import time

from _two import has_answered
from harness import PEER, Cluster, expect, main


def take(table):
    return f"select id from t{table} order by id limit 1 for update skip locked"


def one_at_a_time(restarts, seconds):
    with Cluster(nodes=4, flags=["--threads", 2], cache_mib=64) as cluster:
        seen, end = collections.Counter(), time.time() + seconds

        def goes_on():
            return time.time() < end and set(seen) <= {1}

        def work(table, connections):
            connections[0].ok(f"create table t{table} (id int primary key); insert into t{table} values (1)")
            for c in itertools.cycle(connections):
                if not goes_on():
                    return
                query = random.choice(
                    [
                        take(table),
                        f"select id from t{table} where id = 1 for update nowait",
                        f"select id from t{table} for share",
                    ]
                )
                result = c.query("begin; " + query)[-1]
                c.ok(random.choice(["commit", "rollback"]))
                seen[result.state or len(result.rows)] += 1

        threads = [
            threading.Thread(target=work, args=(table, [cluster.connect(node) for node in range(3)]))
            for table in range(12)
        ]
        for thread in threads:
            thread.start()
        while restarts and not PEER and goes_on():
            time.sleep(0.3)
            cluster.signal("node3", signal.SIGTERM)
            while cluster.alive("node3"):
                time.sleep(0.02)
            cluster.up()
        for thread in threads:
            thread.join()
        assert seen[1] > 100
        expect(set(seen) == {1}, f"rows found, or error, with how often: {dict(seen)}; wanted one row each time")


def join_and_leave():
    one_at_a_time(True, 70)


def control():
    one_at_a_time(False, 15)


def paused_owner():
    if PEER:
        return
    os.environ["TIDEPOOL_TOLERATED_SILENCE_MS"] = "1500"
    try:
        with Cluster(nodes=3, flags=["--threads", 1, "--placement", "operations"], cache_mib=64) as cluster:
            for table in range(12):
                cluster.connect().ok(f"create table t{table} (id int primary key); insert into t{table} values (1)")
            for paused, holder, taker in list(itertools.permutations(range(3))) * 3:
                pairs = [(cluster.connect(holder), cluster.connect(taker), take(table)) for table in range(12)]
                for a, b, query in pairs:
                    assert b.ok(query) and a.ok("begin; " + query)
                cluster.pause(f"node{paused}")
                end, ending, asking = time.time() + 1.2, list(pairs), []
                for a, _, _ in pairs:
                    a.start("commit")
                while time.time() < end:
                    for pair in [pair for pair in ending if has_answered(pair[0], 0)]:
                        assert pair[0].collect()[-1].tag == "COMMIT"
                        pair[1].start(pair[2])
                        ending.remove(pair), asking.append(pair[1])
                    time.sleep(0.005)
                cluster.resume(f"node{paused}")
                missed = sum(b.collect()[-1].tag == "SELECT 0" for b in asking)
                if not expect(
                    missed == 0, f"{missed} of {len(asking)} takers found no row after its holder had been told COMMIT"
                ):
                    return
                for a, _, _ in ending:
                    a.collect()
                for a, b, _ in pairs:
                    a.close(), b.close()
                time.sleep(0.5)
    finally:
        del os.environ["TIDEPOOL_TOLERATED_SILENCE_MS"]


main(join_and_leave, paused_owner, control)
