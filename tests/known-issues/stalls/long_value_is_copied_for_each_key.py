"""`WHERE account IN (...) AND reference = $1` with a long value takes the node gigabytes past --memory-mib, in
under a second.

With 5,000 accounts and 1 MB of text it needs 5 GB. The text may come from an application's user. No stored key is
that long, and PostgreSQL
answers at once. The kernel kills the node, and the next when the pool retries. Any role that can read the table can
do it.
(The script kills a node at three times its limit, as a container would.)

Breaks docs/operations.md: "Past `--memory-mib`, statements of long transactions fail with 53200 and short ones go
on."

Cause (read): `prefixes` and `ranges_after` (sql/query/src/execute/keys.rs) append the value to each key of the
list, in one loop that counts no
memory and does not look at the interrupt. Nothing cuts a value down to `Key::MAX_BYTES`.

Should: answer, or fail with 53200 or 54000, while the node stays near its limit.
"""

import os

from _watch import stays_within_memory
from harness import Cluster, main

MEMORY_MIB = 500
os.environ.update(TIDEPOOL_MEMORY_MIB=str(MEMORY_MIB), TIDEPOOL_THREADS="1")
LISTED = f"account in ({', '.join(map(str, range(5000)))})"
LONG = "x" * 1000000


def bounded(condition):
    with Cluster(nodes=1, cache_mib=128) as cluster:
        client = cluster.connect()
        client.ok("""create table payments(account int, reference text, primary key (account, reference));
                     insert into payments select i, md5(i::text) from generate_series(1, 200000) i; analyze payments""")
        stays_within_memory(cluster, client, f"select count(*) from payments where {condition}", MEMORY_MIB)


def equal():
    bounded(f"{LISTED} and reference = '{LONG}'")


def greater():
    bounded(f"{LISTED} and reference > '{LONG}'")


def like():
    bounded(f"{LISTED} and reference like '{LONG}%'")


def subquery():
    bounded(f"account in (select generate_series(1, 5000)) and reference = '{LONG}'")


def control():
    bounded(f"{LISTED} and reference = 'x'")


main(equal, greater, like, subquery, control)
