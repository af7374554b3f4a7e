"""A consumer that has confirmed everything now and then gets XX001 'a part of the change feed is missing or
unreadable', with no fault. Its stream ends.

Nothing is lost, and it can connect again. But XX001 says that data is damaged, and a consumer or its operator may
well copy all tables again.
It can happen once for each 256 MB of the stream. It is a race: with a commit of 10 MB at that moment, it showed at
4 of 40 such points.

Breaks C1 and C4.

Cause (read): the first of a step's commits lists the next segment as empty (`Output::store`,
crates/sql/feed/src/capture/output.rs). The old segment is then no longer the growing one,
and `tidy` (upkeep.rs) drops it, since every slot has confirmed its end. A reader still points at it, because the
stream has not grown yet. `Chunks::fetch` (reader.rs) finds no
row for its segment, and calls that damage.

Should: the stream goes on.
"""

import os
import threading
import time

from _consumer import replication, transactions
from harness import Cluster, expect, main
from pgwire import Lost


def run(updates):
    with Cluster() as cluster:
        c, errors, copy = (
            cluster.connect(),
            [],
            "".join(f"\\\\x{os.urandom(100000).hex()}\n" for _ in range(100)).encode(),
        )
        c.ok("CREATE TABLE pictures (id serial PRIMARY KEY, body bytea); CREATE PUBLICATION p FOR TABLE pictures")
        # Each change of this row moves the stream on by 4 MB, and takes next to no space.
        c.ok(
            "CREATE TABLE filler (id int PRIMARY KEY, n int, body text); INSERT INTO filler VALUES (1, 0, "
            "repeat('x', 4000000)); CREATE PUBLICATION q FOR TABLE filler"
        )
        c.ok("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
        c.ok("PREPARE bump (int) AS UPDATE filler SET n = n + 1 WHERE id = $1")

        def consume():
            try:
                for _ in transactions(replication(cluster, 2), "s"):
                    pass
            except Lost as error:
                errors.append(str(error))

        threading.Thread(target=consume, daemon=True).start()
        for rounds in range(1, 81 if updates else 21):  # noqa: B007
            for _ in range(updates):
                c.ok("EXECUTE bump (1)")
            end = c.one("SELECT pg_current_wal_lsn()")
            while not errors and c.one("SELECT confirmed_flush_lsn FROM pg_replication_slots") != end:
                time.sleep(0.05)
            c.ok("COPY pictures (body) FROM STDIN", [copy])
            c.ok("SELECT pg_current_wal_lsn()")
            c.ok("TRUNCATE pictures")
            if errors:
                break
        expect(not errors, f"in round {rounds} the stream ended with {errors}")


def many_segments():
    run(68)


def control():
    run(0)


main(many_segments, control)
