"""One valid transaction invalidates every slot of every database, although they are not behind and the disks have
room.

A table has 4,600 documents of 500 kB. A DO block adds 1 to a counter in each, by key, which takes seconds and 300
kB of log. Then all slots are `lost`, with
'commits could not be captured: a transaction has added to over 2 GiB of rows', and every consumer has to copy its
tables again. That includes slots of other
databases, and so the way back to PostgreSQL. Any role that may update a followed table can do it. On the way the
capturing node takes 2.4 GB, whatever its
`--memory-mib`. The same change as one UPDATE of the table is sent properly, since that spills.

Breaks C1 and C3: the manual has three reasons for which a slot is invalidated, and this is none of them. N6 too.

Cause (read; the message names it): increments don't spill, so they are one commit. `Capture::take_window`
(crates/sql/feed/src/capture/window.rs) reads all old rows of
a commit into memory, and fails beyond MOST_OLD_BYTES_OF_ONE_COMMIT. `Scribe::keep_capturing` then calls `abandon`.

Should: the slots stay whole. The script needs 4 GB of memory, and little disk, since the documents compress.
"""

from harness import Cluster, main, same

COUNT = 4600


def run(statement):
    with Cluster(nodes=2) as cluster:
        c = cluster.connect(timeout=200)
        c.ok("CREATE DATABASE other")
        c.ok(
            "CREATE TABLE documents (id int PRIMARY KEY, views int, body text); "
            "CREATE PUBLICATION p FOR TABLE documents"
        )
        for first in range(1, COUNT, 100):
            c.ok(
                f"INSERT INTO documents SELECT i, 0, repeat('x', 500000) FROM generate_series({first}, {first + 99}) i"
            )
        c.ok("SELECT pg_create_logical_replication_slot('own', 'pgoutput')")
        cluster.connect(db="other").ok("SELECT pg_create_logical_replication_slot('of_another_database', 'pgoutput')")
        c.ok(statement)
        c.ok("SELECT pg_current_wal_lsn()")  # It waits for the capture.
        same(
            "the lost slots",
            c.ok("SELECT slot_name, invalidation_reason FROM pg_replication_slots WHERE wal_status = 'lost'"),
            [],
        )


def by_key():
    run(f"DO $$ BEGIN FOR i IN 1..{COUNT} LOOP UPDATE documents SET views = views + 1 WHERE id = i; END LOOP; END $$")


def control():
    run("UPDATE documents SET views = views + 1")


main(by_key, control)
