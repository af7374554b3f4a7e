"""The status says that the backup is restorable, and a restore finds it damaged.

A second `backup --follow` runs beside the first for a few seconds, as when a supervisor starts it on another
machine. One of the two is meant to
fail. That rests on `If-None-Match: *`. Some stores that speak S3 ignore that header on a PUT, and replace the file.
Then both go on, and overwrite each other's
segments. Once the first has been stopped, the log has a segment that does not follow the one before. No check of
the running backup notices, so the
archive can't be restored to the present until the next reading of all rows, a day later.

Promise: docs/backups.md names "S3 and its kin" with no further demand, and says that the backup "keeps checking"
what a restore of the present needs.
crates/app/tools/backup/README.md: "No file is ever replaced, so of two that try at once, one fails".

Cause (read, and the control agrees): `Series::put` in crates/app/tools/backup/src/archive.rs never tests that the
place refuses a second write.
`Audit` in audit.rs checks each file's checksum, but not that segments follow each other.

Should: the backup refuses such a place at its start, or the archive stays restorable.
"""

import os
import subprocess
import time

from _bucket import Bucket
from harness import PASSWORD, PORT, TIDEPOOL, Cluster, bugs, expect, main


def check(heeds_conditions):
    with Bucket(PORT + 499) as bucket, Cluster(nodes=1, flags=["--threads", 2], cache_mib=128) as cluster:
        bucket.heeds_conditions, c = heeds_conditions, cluster.connect()
        c.ok("create table t (id serial primary key)")
        env = dict(os.environ, TIDEPOOL_DIR=cluster.dir, TIDEPOOL_PASSWORD=PASSWORD, **bucket.env)

        def start():
            return subprocess.Popen([TIDEPOOL, "backup", "--to", "s3://bucket/bank", "--follow"], env=env)

        def work(seconds):
            end = time.time() + seconds
            while time.time() < end:
                c.ok("insert into t default values"), time.sleep(0.01)

        backups = [start()]
        try:
            work(4.5)
            if backups[0].poll():
                return print("it has refused the place")
            backups.append(start())
            work(6)
            if all(it.poll() is None for it in backups):
                backups[0].kill()
            work(12)
            print(bucket.replaced, "files were replaced;", sum(it.poll() is None for it in backups), "backup runs")
            status = [
                line
                for line in cluster.cli("status").stdout.splitlines()
                if "restor" in line.lower() or "backup" in line.lower()
            ]
            done = cluster.cli("restore", "--from", "s3://bucket/bank", "--dry-run", env=bucket.env)
            expect(done.returncode == 0, f"the status says {status}, and a restore says: {done.stderr.strip()}")
        finally:
            for it in backups:
                it.kill()


def ignored():
    for _ in range(5):  # It depends on which of the two wrote last.
        if not bugs:
            check(False)


def control():
    check(True)


main(ignored, control)
