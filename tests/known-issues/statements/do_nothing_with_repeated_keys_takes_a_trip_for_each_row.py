"""A load with ON CONFLICT DO NOTHING should take its keys in batches, even if its own rows repeat some of them.

Dropping an input's duplicates is what that clause is for. When each key comes twice in a row, 10,000 rows take
10,600 round trips, and not 80. That is twice as many as in release 0.5, which had no such batches. The load holds
its locks all that time.

Cause (read; the control agrees with it): `Upserts::look_ahead` in crates/sql/query/src/execute/unique_keys.rs stops
at the first key that its batch has twice, gives back the later locks, and sends the next sixteen rows the usual
way, where each asks for its own lock.
"""

import re
import time

from harness import Cluster, expect, main

ROWS = 10_000


def load(name):
    with Cluster(nodes=3) as cluster:
        sessions, worst = [cluster.connect(node) for node in range(3)], (0, 0)
        # A page that the session's own thread has costs no trip. So each node has a turn, and the next has used
        # the table before.
        for turn, c in enumerate(sessions * 2):
            table, earlier = f"payees{turn}", sessions[(turn + 1) % 3]
            earlier.ok(f"create table {table} (id int primary key, name text unique)")
            earlier.ok(f"insert into {table} select -i, 'old ' || i from generate_series(1, 100) i")
            c.ok("set max_parallel_workers = 0")
            began = time.time()
            plan = c.ok(
                f"explain analyze insert into {table} select i, 'payee ' || {name} from generate_series(1, "
                f"{ROWS}) i on conflict (name) do nothing"
            )
            trips = re.search(r"Round Trips: (\d+)", str(plan))
            worst = max(worst, (int(trips[1]) if trips else 0, time.time() - began))
        print(f"at most {worst[0]} round trips, in {worst[1]:.2f} s")
        expect(worst[0] < ROWS // 10, f"{ROWS} rows took {worst[0]} round trips")


def repeated():
    load("i / 2")


def control():
    load("i")


main(repeated, control)
