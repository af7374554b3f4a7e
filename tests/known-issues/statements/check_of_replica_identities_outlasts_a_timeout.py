"""An UPDATE of a published, partitioned table should stop at its statement_timeout, and let its thread's other clients
go on.

If one partition has no replica identity, each run first works out which partitions PostgreSQL would keep. For `<>
ALL (list)` that makes a set of all partitions for each item, and looks at no interrupt. So the statement overruns
its timeout by many seconds. It names another partition, and without the publication it takes a fraction of a
second.

Cause (read): sql/query/src/plan/unfit_partitions/pruning.rs, `Level::meeting_compound`, called from
`check_unfit_partitions` in execute/run.rs.
"""

import time

from harness import Cluster, expect, main

PARTITIONS, ITEMS = 800, 300_000


def update(is_published):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect(timeout=100)
        client.ok("create table t(id int, n int) partition by range(id)")
        for i in range(PARTITIONS):
            client.ok(f"create table t{i} partition of t for values from ({i * 100}) to ({i * 100 + 100})")
            if i < PARTITIONS - 1:
                client.ok(f"alter table t{i} replica identity full")
        if is_published:
            client.ok("create publication p for table t")
        client.ok("set statement_timeout = 1000")
        began = time.time()
        answer = client.query(
            "update t set n = 1 where id < 100 and id <> all ('{{{}}}'::int[])".format(",".join(map(str, range(ITEMS))))
        )
        took = time.time() - began
        print(f"{took:.1f} s: {answer}")
        expect(took < 4, f"a timeout of 1 s came after {took:.1f} s")


def published():
    update(True)


def control():
    update(False)


main(published, control)
