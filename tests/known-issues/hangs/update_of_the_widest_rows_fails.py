"""An UPDATE of rows of over 10 MB takes a node past a tight --memory-mib, and fails with 53200.

Likely cause: each row has a copy in the scan, the slot, the batch, the log, the page and the frames to the stores
(journal/bugs/listed-wide-rows-are-locked-at-once.md).

Should: the UPDATE succeeds, as with narrower rows.
"""

import os

from harness import Cluster, main, same


def update(rows, row_bytes):
    os.environ.pop("TIDEPOOL_MEMORY_MIB", None)
    with Cluster(nodes=1, cache_mib=64, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok("create table documents (id int primary key, version int, body text)")
        for key in range(rows):
            client.ok(f"insert into documents values ({key}, 0, repeat('x', {row_bytes}))")
        cluster.cli("down", check=True)
        os.environ["TIDEPOOL_MEMORY_MIB"] = "300"
        cluster.up()
        same("the error of the UPDATE", cluster.connect().query("update documents set version = 1")[-1].state, None)


def widest():
    update(20, 16_000_000)


def control():
    update(200, 200_000)


main(widest, control)
