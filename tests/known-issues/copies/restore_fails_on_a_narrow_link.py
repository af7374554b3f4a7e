"""A sound backup in a bucket can't be restored over a narrow link, however long one waits. `tidepool restore` fails
after three minutes, each time.

The link here carries 100 KiB a second, and never stalls. The backup itself is made to work down to 64 KiB a second.
The limit grows with the machine: with 24 cores, 48 files
of 8 MiB share the link, so it must carry about 2 MB a second. `--jobs 1` does not help. A standby's first copy
reads the same way. Takes four minutes.

Promise: docs/backups.md: a new cluster can be restored from a backup, whose place may be "too slow" for a while,
and is "best at the second site".

Cause (read, and the time fits): the object_store crate gives each request 30 s, body included, and goes on with a
broken download for 180 s at most.
`Archive::open` in crates/app/tools/backup/src/archive.rs lifts that limit for writes alone. `Plan::check` in
plan.rs reads two files for each core at once, and ignores --jobs.

Should: the restore succeeds, at the link's pace.
"""

import os
import subprocess
import time

from _bucket import Bucket
from harness import PORT, TIDEPOOL, Cluster, expect, main


def check(bytes_per_second):
    with Bucket(PORT + 499) as bucket:
        with Cluster(nodes=1, flags=["--threads", 2], cache_mib=128) as cluster:
            c = cluster.connect()
            c.ok("create table scans (id int primary key, image bytea)")
            c.ok(
                "copy scans from stdin",
                [b"".join(b"%d\t\\\\x%s\n" % (id, os.urandom(4000).hex().encode()) for id in range(7500))],
            )
            cluster.cli("backup", "--to", "s3://bucket/bank", "--jobs", 1, env=bucket.env, check=True)
        print("files, in KiB:", sorted(len(it) >> 10 for it in bucket.files.values()))
        bucket.bytes_per_second, began = bytes_per_second, time.time()
        done = subprocess.run(
            [TIDEPOOL, "restore", "--from", "s3://bucket/bank", "--dry-run", "--jobs", "1"],
            env=dict(os.environ, **bucket.env),
            capture_output=True,
            text=True,
            timeout=500,
        )
        expect(
            done.returncode == 0,
            f"restore --dry-run failed after {time.time() - began:.0f} s: {done.stderr.splitlines()[-1:]}",
        )


def narrow():
    check(100 << 10)


def control():
    check(10 << 20)


main(control, narrow)
