"""Locking rows of 2 MB right after loading them can take a node past a tight --memory-mib, and fail with 53200.

Likely cause: the load leaves the node near its limit, and the locks add 35 to 60 MiB
(journal/bugs/listed-wide-rows-are-locked-at-once.md). It shows in some runs only.

Should: the rows are locked, as after a restart.
"""

import os
import re

from harness import Cluster, expect, main

LIMIT_MIB, ROWS, TRIES = 300, 200, 8
os.environ["TIDEPOOL_MEMORY_MIB"] = str(LIMIT_MIB)


def locks():
    with Cluster(nodes=1, cache_mib=64, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok("create table documents (id int primary key, body text)")
        for key in range(ROWS):
            client.ok(f"insert into documents values ({key}, repeat('x', 2000000))")
        keys = ", ".join(map(str, range(ROWS)))
        state = client.query(f"select id from documents where id in ({keys}) for update")[-1].state
        with open(f"/proc/{cluster.processes()['node0']['pid']}/status") as status:
            peak = int(re.search(r"VmHWM:\s*(\d+)", status.read())[1]) >> 10
        print(f"the node grew to {peak} MiB")
        return expect(not state and peak < 1.5 * LIMIT_MIB, f"{state}, and the node grew to {peak} MiB")


def right_after_the_load():
    all(locks() for _ in range(TRIES))


main(right_after_the_load)
