"""A transaction that fills or rewrites an unlogged table and makes it logged stops every slot that follows the
table, for good.

`BEGIN; CREATE UNLOGGED TABLE t AS ...; ALTER TABLE t SET LOGGED; COMMIT` is a usual way to load quickly. One
statement is enough too:
`ALTER TABLE t ADD PRIMARY KEY (id), SET LOGGED`, with ten rows. After it, each reading of a slot with a publication
FOR ALL TABLES, and of
any test_decoding slot, fails with 55000 'table "t" got rows at ... that the feed lacks'. No later commit of any
table arrives. The slot still
shows as `reserved`, and dropping the table does not help. PostgreSQL sends nothing of the unlogged rows, and goes
on.

Breaks C1 and C4. The manual's reasons for 55000 don't apply, and crates/sql/feed/README.md says that no load leaves
a gap.

Cause (read): `note_renewal` (crates/sql/catalog/src/feed.rs) leaves no note for a table that is unlogged at that
moment, and `is_followed` lets its
load fill private trees. At the commit the table is logged, so `unexplained` (crates/sql/feed/src/capture/tables.rs)
finds a private tree without a note,
and writes a `Record::Gap`.

Should: later commits arrive. The unlogged rows may be sent or not.
"""

import os

from _consumer import changes
from harness import Cluster, expect, main
from pgwire import SqlError


def run(before, statements, plugin="pgoutput"):
    with Cluster() as cluster:
        c, slot = cluster.connect(), "s" + os.urandom(4).hex()
        for sql in ["CREATE TABLE payments (id int PRIMARY KEY)", "CREATE PUBLICATION p FOR ALL TABLES", *before]:
            c.ok(sql)
        c.ok(f"SELECT pg_create_logical_replication_slot('{slot}', '{plugin}')")
        for sql in [*statements, "DROP TABLE t", "INSERT INTO payments VALUES (1)"]:
            c.ok(sql)
        try:
            got = (
                changes(c, slot)
                if plugin == "pgoutput"
                else c.ok(f"SELECT data FROM pg_logical_slot_get_changes('{slot}', NULL, NULL)")
            )
            expect("payments" in str(got[-2:]), "the later payment is not in the feed")
        except SqlError as error:
            expect(False, f"the slot is {c.one('SELECT wal_status FROM pg_replication_slots')}, but gives {error}")
        c.ok(f"SELECT pg_drop_replication_slot('{slot}')")


ROWS = "SELECT i AS id, repeat('x', 60) AS filler FROM generate_series(1, {}) i"
SMALL = ["CREATE UNLOGGED TABLE t AS " + ROWS.format(10)]


def quick_load():
    run([], ["BEGIN", "CREATE UNLOGGED TABLE t AS " + ROWS.format(200000), "ALTER TABLE t SET LOGGED", "COMMIT"])


def one_statement():
    run(SMALL, ["ALTER TABLE t ADD PRIMARY KEY (id), SET LOGGED"])


def with_test_decoding():
    run(SMALL, ["BEGIN", "ALTER TABLE t ADD PRIMARY KEY (id)", "ALTER TABLE t SET LOGGED", "COMMIT"], "test_decoding")


def unlogged_for_a_rewrite():
    run(
        ["CREATE TABLE t AS " + ROWS.format(10)],
        ["ALTER TABLE t SET UNLOGGED; ALTER TABLE t ALTER id TYPE text; ALTER TABLE t SET LOGGED"],
    )


def control():
    run(SMALL, ["ALTER TABLE t ADD PRIMARY KEY (id)", "ALTER TABLE t SET LOGGED"])


main(quick_load, one_statement, with_test_decoding, unlogged_for_a_rewrite, control)
