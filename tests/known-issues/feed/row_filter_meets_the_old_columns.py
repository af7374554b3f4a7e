"""A migration rewrites or truncates a partitioned table, and renames or adds a column that the root's row filter
reads. The slot then fails at that
commit for ever, with 42703 'column ... does not exist'.

The publication has `publish_via_partition_root` and a WHERE. No later commit arrives, and the slot still shows as
`reserved`. Changing the
publication does not help, since the stream has its own copy. PostgreSQL goes on.

Breaks C1 and C4.

Cause (read): for the writes before a rewrite or TRUNCATE, `Tables::follow` (crates/sql/feed/src/capture/tables.rs)
pairs the partition as it was, from the
note, with the catalog at the end. `Relation::of` so takes the columns from the first, and the root's filter from
the second. `Shown::new` (decode/shown.rs) can't bind it.

Should: the later payment arrives.
"""

import os

from _consumer import changes
from harness import Cluster, expect, main, same
from pgwire import SqlError


def run(*statements):
    with Cluster() as cluster:
        c, slot = cluster.connect(), "s" + os.urandom(4).hex()
        c.ok("""CREATE TABLE ledger (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id); CREATE TABLE part \
PARTITION OF ledger DEFAULT;
                INSERT INTO ledger VALUES (1, 1); CREATE TABLE payments (id int PRIMARY KEY);
                CREATE PUBLICATION p FOR TABLE payments, ledger WHERE (id > 0) WITH (publish_via_partition_root)""")
        for sql in [
            f"SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')",
            *statements,
            "INSERT INTO payments VALUES (1)",
        ]:
            c.ok(sql)
        try:
            same("the last change", changes(c, slot)[-1][:2], ("I", "payments"))
        except SqlError as error:
            expect(False, f"the slot is {c.one('SELECT wal_status FROM pg_replication_slots')}, but gives {error}")
        c.ok(f"SELECT pg_drop_replication_slot('{slot}')")


REWRITE = "UPDATE ledger SET amount = 2", "ALTER TABLE ledger ALTER amount TYPE numeric(12, 2)"
RENAME = "ALTER TABLE ledger RENAME id TO entry"


def rewrite_and_rename():
    run("BEGIN", *REWRITE, RENAME, "COMMIT")


def truncate_and_rename():
    run("BEGIN", "TRUNCATE ledger", RENAME, "COMMIT")


def new_column_in_the_filter():
    run(
        "BEGIN",
        "TRUNCATE ledger",
        "ALTER TABLE ledger ADD region int",
        "ALTER PUBLICATION p SET TABLE payments, ledger WHERE (region = 1)",
        "COMMIT",
    )


def control():
    run("BEGIN", *REWRITE, "COMMIT", RENAME)


main(rewrite_and_rename, truncate_and_rename, new_column_in_the_filter, control)
