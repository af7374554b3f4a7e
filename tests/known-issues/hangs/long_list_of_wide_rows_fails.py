"""FOR UPDATE of a list of 800 keys, whose rows have 500 kB each, fails with 53200 under a tight --memory-mib.

Likely cause: the statement's read of the list loads their pages all at once. It fails within 0.2 s, before any spill.

Should: the rows are locked, as 200 of 2 MB are.
"""

import os

from harness import Cluster, main, same


def lock(rows, row_bytes):
    os.environ.pop("TIDEPOOL_MEMORY_MIB", None)
    with Cluster(nodes=1, cache_mib=64, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok("create table documents (id int primary key, body text)")
        for key in range(rows):
            client.ok(f"insert into documents values ({key}, repeat('x', {row_bytes}))")
        cluster.cli("down", "--dir", cluster.dir)
        os.environ["TIDEPOOL_MEMORY_MIB"] = "300"
        cluster.up()
        keys = ", ".join(map(str, range(rows)))
        answer = cluster.connect().query(f"select id from documents where id in ({keys}) for update")
        same("its error", answer[-1].state, None)


def long_list():
    lock(800, 500_000)


def control():
    lock(200, 2_000_000)


main(long_list, control)
