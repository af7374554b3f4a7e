"""A backup that is away for a few seconds while the cluster is busy starts a new folder.

What a user sees: the backup is stopped with SIGTERM, as for an upgrade, and is back well within 30 s. Meanwhile
clients commit 100 MB in ordinary
transactions of one row. The backup says "starting a new series". Nothing can be restored from its stop until all
rows have been read again.

Promise: K6. docs/backups.md: the archive "stays unbroken if the backup restarts within 30 seconds". Its list of
what starts a new folder has no
condition on the load. Only the crate's README names one.

Cause (read; the control writes less): `Holds::limit` in crates/compute/node/src/wal/archive.rs drops a hold that
has not moved for 2 s as soon as any
one log is full. So the real allowance is the time in which the cluster writes one log's worth, if that is under 30
s.

Should: the place still has one folder, and the standby gets a commit that is made after the restart.
"""

import os
import threading
import time

from _sites import SMALL, start, within
from harness import Cluster, expect, main, same

LONGEST_STOP = 20


def attempt(row_bytes):
    with Cluster(nodes=2, flags=SMALL) as first, Cluster(nodes=1, flags=SMALL, offset=500) as second:
        archive, tools = first.scratch + "/archive", []
        first.connect().ok(
            "create table documents (id int primary key, body text); insert into documents select generate_series(0, 7)"
        )

        def write(id):
            c = first.connect()
            for n in range(500):
                c.query(f"update documents set body = repeat(md5('{n}'), {row_bytes // 32}) where id = {id}")

        try:
            tools.append(start(first, "backup", "--follow", "--to", archive))
            tools.append(start(second, "standby", "--from", archive))
            tools[0].terminate()
            assert tools[0].wait(60) == 0, "the backup failed"
            stopped, writers = time.time(), [threading.Thread(target=write, args=(id,), daemon=True) for id in range(8)]
            for writer in writers:
                writer.start()
            within(LONGEST_STOP, lambda: time.time() > stopped + 3 and not any(it.is_alive() for it in writers))
            away = time.time() - stopped
            tools.append(start(first, "backup", "--follow", "--to", archive))
            for writer in writers:
                writer.join()
            same(f"folders after the backup was away for {away:.1f} s", len(os.listdir(archive)), 1)
            first.connect().ok("insert into documents values (8)")
            c = second.connect()
            expect(
                within(20, lambda: c.ok("select id from documents where id = 8")),
                f"the standby lacks a commit of 20 s ago; its exit status is {tools[1].poll()}",
            )
        finally:
            for tool in tools:
                tool.kill()


def busy():
    attempt(25600)


def control():
    attempt(256)


main(busy, control)
