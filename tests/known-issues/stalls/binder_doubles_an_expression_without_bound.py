"""A SELECT of 500 bytes, by a role with no grants, grows the node by a gigabyte a second until the kernel kills it.

It nests a comparison of rows, or `(row).*`, some 30 deep. Neither --memory-mib nor a timeout stops it. The pool's
retry kills the next node.
(The script kills a node at three times its limit, as a container would.)

Breaks docs/operations.md: "Past `--memory-mib`, statements of long transactions fail with 53200 and short ones go
on", and the 54001 of docs/connections.md.

Cause (read): `Binder::compare_rows` (sql/query/src/bind/operator.rs) copies each operand but the last two or three
times, and `scope::fields` copies
the row once for each field. `MAX_PARTS` counts calls of `Binder::nested`, and not such copies. That is also where
the interrupt is looked at, so it is
seen only on the way down, while the copies are made on the way back up. BETWEEN SYMMETRIC has a check for just this.

Should: answer, or fail with 54001 or 53200, while the node stays near its limit.
"""

import os

from _watch import stays_within_memory
from harness import PASSWORD, Cluster, main

MEMORY_MIB = 500
os.environ.update(TIDEPOOL_MEMORY_MIB=str(MEMORY_MIB), TIDEPOOL_THREADS="1")


def nested(shape, innermost, depth):
    for _ in range(depth):
        innermost = shape.format(innermost)
    return innermost


def bounded(expression):
    with Cluster(nodes=1, cache_mib=128) as cluster:
        cluster.connect().ok(f"create role guest login password '{PASSWORD}'; create type pair as (a int, b int)")
        client = cluster.connect(user="guest")
        client.ok("set statement_timeout = '20s'")
        stays_within_memory(cluster, client, f"select {expression} from (values (1), (2)) t(v)", MEMORY_MIB)


def rows_compared():
    bounded(nested("((true, v) <= ({}, v))", "(v > 1)", 30))


def all_fields():
    bounded(nested("row(({}).*)::pair", "row(v, v)::pair", 40))


def control():
    bounded(nested("((true, v) <= ({}, v))", "(v > 1)", 3))


main(rows_compared, all_fields, control)
