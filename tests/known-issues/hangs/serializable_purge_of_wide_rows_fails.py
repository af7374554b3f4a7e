"""Under SERIALIZABLE, a DELETE of wide rows that exceed a node's memory fails with 53200.

Cause: such a transaction spills no locks, and a leaf with a lock can't be evicted
(journal/bugs/purge-of-wide-rows-overfills-the-cache.md).

Should: the DELETE succeeds, as under REPEATABLE READ.
"""

import os

from harness import Cluster, main, same

os.environ["TIDEPOOL_MEMORY_MIB"] = "768"


def run(isolation):
    with Cluster(nodes=1, flags=["--threads", 1], cache_mib=64) as cluster:
        client = cluster.connect(timeout=200)
        client.ok("create table documents (id int primary key, body text)")
        for first in range(0, 1000, 10):
            client.ok(f"insert into documents select generate_series({first}, {first + 9}), repeat('x', 1000000)")
        answer = client.query(f"begin isolation level {isolation}; delete from documents; commit")[-1]
        same("the error of the DELETE", answer.state, None)


def serializable():
    run("serializable")


def control():
    run("repeatable read")


main(serializable, control)
