"""Loading a batch by composite key from a partitioned table takes the node gigabytes past --memory-mib, and past
its timeout.

`WHERE (id, day) IN ((1, 1), (2, 2), ...)` is what an ORM sends. With 10,000 pairs and 512 partitions the planner
needs gigabytes (1,000 pairs take 0.6), although
the table has 5,000 rows. The guard on memory fires, but the planner does not look. The kernel kills the node, and
the next when the pool retries.
(The script kills a node at three times its limit, as a container would.)

Breaks docs/operations.md: "Past `--memory-mib`, statements of long transactions fail with 53200 and short ones go
on."

Cause (read): `plan_partitions` (sql/query/src/plan/partitions.rs) plans a scan for each partition, with its own
copy of the conditions and of
`Access::choices`. The interrupt is looked at only after the whole tree is planned (`improve_tree`, plan/mod.rs).

Should: answer, or fail with 53200, while the node stays near its limit.
"""

import os

from _watch import stays_within_memory
from harness import Cluster, main

MEMORY_MIB = 500
os.environ.update(TIDEPOOL_MEMORY_MIB=str(MEMORY_MIB), TIDEPOOL_THREADS="1")
PAIRS = ", ".join(f"({it}, {it % 512})" for it in range(10000))


def bounded(sql, partitions=512):
    with Cluster(nodes=1, cache_mib=128) as cluster:
        client = cluster.connect(timeout=100)
        client.ok(
            "create table entries(id int, day int, amount int, primary key (id, day)) partition by range (day);"
            + "".join(
                (
                    f"create table entries{it} partition of entries for values from "
                    f"({it * 512 // partitions}) to ({(it + 1) * 512 // partitions});"
                )
                for it in range(partitions)
            )
        )
        client.ok("insert into entries select i, i % 512, 1 from generate_series(1, 5000) i")
        stays_within_memory(cluster, client, sql, MEMORY_MIB)


def select():
    bounded(f"select count(*) from entries where (id, day) in ({PAIRS})")


def delete():
    bounded(f"delete from entries where (id, day) in ({PAIRS})")


def ors():
    bounded("select count(*) from entries where " + " or ".join(f"id = {it} and amount = 1" for it in range(10000)))


def control():
    bounded(f"select count(*) from entries where (id, day) in ({PAIRS})", partitions=2)


main(select, delete, ors, control)
