"""A node whose path drops large packets is evicted, but joins again after each probation, and each time stalls the
sound nodes' commits for over a second.

Promise: and docs/faults.md ("None of that needs an operator"). journal/bugs/node-passes-only-small-frames.md has it
as not covered.

Cause (read): the probes before a join are small, so they pass. Should: a node that can't pass a large frame stays
out. It needs root and nft, and runs in a network namespace of its own.
"""

import os
import random
import threading
import time

from _hosts import Hosts
from harness import expect, main
from pgwire import Lost, SqlError

STORES, PEERS = ["store0", "store1", "store2"], ["node0", "node2"]


def write_beside_a_bad_path(to, only):
    with Hosts(3, flags=["--threads", 1], cache_mib=64) as cluster:
        cluster.connect().ok(
            "create table t (id int primary key, note text); insert into t select g, '' from generate_series(0, 499) g"
        )
        commits, is_over = [], threading.Event()

        def write(node):
            connection = None
            while not is_over.wait(0.01):
                try:
                    connection = connection or cluster.connect(node)
                    connection.ok(
                        f"update t set note = '{os.urandom(random.choice([50, 50, 1000])).hex()}' where id = "
                        f"{random.randrange(500)}"
                    )
                    if node != 1:
                        commits.append(time.time())
                except (SqlError, Lost):
                    connection = None
                    time.sleep(0.2)

        for node in 0, 1, 2, 0, 1, 2:
            threading.Thread(target=write, args=(node,), daemon=True).start()
        time.sleep(3)
        for name in to:
            cluster.cut("node1", name, only=only)
        time.sleep(8)  # The first eviction may take its time.
        began = time.time()
        time.sleep(50)
        times = [began, *(it for it in commits if it > began), time.time()]
        is_over.set()
        stalls = [
            round(later - earlier, 1) for earlier, later in zip(times, times[1:], strict=False) if later - earlier > 0.7
        ]
        expect(len(stalls) < 2, f"after the first eviction, the sound nodes stalled again for {stalls} s within 50 s")


def large_packets_to_peers():
    write_beside_a_bad_path(PEERS, "meta length > 1400")


def large_packets_to_all():
    write_beside_a_bad_path(STORES + PEERS, "meta length > 1400")


def control():
    write_beside_a_bad_path(STORES + PEERS, "")


main(large_packets_to_peers, large_packets_to_all, control)
