"""A transaction takes a table out of a publication and then changes it. The changes are sent all the same, so a
subscriber deletes rows that it should keep.

`BEGIN; ALTER TABLE ledger DETACH PARTITION old; DELETE FROM old; COMMIT` empties the old partition here, and a
warehouse keeps its copy. That is how it goes
on PostgreSQL. On tidepool the warehouse gets the DELETEs. So it is after ALTER PUBLICATION ... DROP TABLE and SET
UNLOGGED, and for rows that are
inserted after the table was withdrawn.

The other order can lose changes. A DELETE or TRUNCATE and then the DETACH is sent by PostgreSQL. Here the TRUNCATE
is not sent, and the DELETE only if no other
publication or slot still follows the table. So what one consumer gets depends on the others.

Breaks C4 and the manual's "publications apply as of the end of a transaction": in the first cases the table is
published neither at the change nor at the end.

Cause (read): `Tables::follow` (crates/sql/feed/src/capture/tables.rs) gives a table that the commit takes out of
the feed its old role, for all of the
commit's writes. It does so only if no publication at all is left, and not for a tree that was replaced.

Should: a change that is made when its table is not published, and isn't at the end either, is not sent. A change
that was made while it was
published gets the same treatment whatever other publications there are.
"""

import os

from _consumer import changes
from harness import Cluster, main, same

TABLES = [
    "CREATE TABLE ledger (id int PRIMARY KEY, note text) PARTITION BY RANGE (id)",
    "CREATE TABLE old PARTITION OF ledger FOR VALUES FROM (0) TO (100)",
    "CREATE TABLE t (id int PRIMARY KEY, note text)",
    "INSERT INTO ledger VALUES (1), (2)",
    "INSERT INTO t VALUES (1), (2)",
]
VIA_ROOT = "CREATE PUBLICATION p FOR TABLE ledger, t WITH (publish_via_partition_root)"
DETACH = "ALTER TABLE ledger DETACH PARTITION old"


def sent(publications, *statements):
    with Cluster() as cluster:
        c, slot = cluster.connect(), "s" + os.urandom(4).hex()
        for sql in [
            *TABLES,
            publications,
            f"SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')",
            *statements,
        ]:
            c.ok(sql)
        got = [f"{kind} {table}" for kind, table, _, _ in changes(c, slot)]
        c.ok(f"SELECT pg_drop_replication_slot('{slot}')")
        return got


def detach_then_delete():
    same("the feed", sent(VIA_ROOT, "BEGIN", DETACH, "DELETE FROM old", "COMMIT"), [])


def withdraw_then_delete():
    same("the feed", sent(VIA_ROOT, "BEGIN", "ALTER PUBLICATION p DROP TABLE t", "DELETE FROM t", "COMMIT"), [])


def withdraw_then_insert():
    same("the feed", sent(VIA_ROOT, "ALTER PUBLICATION p DROP TABLE t; INSERT INTO t VALUES (3, 'private')"), [])


def set_unlogged():
    same("the feed", sent("CREATE PUBLICATION p FOR ALL TABLES", "ALTER TABLE t SET UNLOGGED; DELETE FROM t"), [])


def depends_on_another_publication():
    steps = "BEGIN", "DELETE FROM old", DETACH, "COMMIT"
    same(
        "the feed beside another publication",
        sent(VIA_ROOT + "; CREATE PUBLICATION other FOR ALL TABLES", *steps),
        sent(VIA_ROOT, *steps),
    )


def control():
    same("the feed", sent(VIA_ROOT, DETACH, "DELETE FROM old"), [])


main(
    detach_then_delete,
    withdraw_then_delete,
    withdraw_then_insert,
    set_unlogged,
    depends_on_another_publication,
    control,
)
