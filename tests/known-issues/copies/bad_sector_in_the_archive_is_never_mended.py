"""A file of the newest reading that the disk can't read any more (EIO) is never replaced, and the status goes on
calling the backup restorable.

What a user sees: the backup's disk gets a bad sector under a file of rows. The backup reads that file back, logs a
warning, and goes on. `tidepool status`
says "The newest restorable moment is 0.5 s old", so TidepoolBackupBehind stays quiet. But every restore fails with
"cannot be read ... Input/output
error", until the next reading, up to a day later. If the same file has a wrong byte, all rows are read again within
seconds.

Promise: K8 (lost or damaged files of the newest reading are noticed and all rows read again). docs/backups.md:
"until that is done the status has no restorable moment".

Cause (read): `Error::of_reading` in crates/app/tools/backup/src/error.rs makes EIO an `Unreadable`, and
`Audit::keep_reading` (audit.rs) takes
every such file to be in cold storage, "from where it can be had again".

Should: within 30 s the backup can be restored again, or the status stops saying that it can.

Needs root, for a loop device. The file lies on a small ext4 whose device is then cut short, so its reads get a real
EIO.
"""

import contextlib
import errno
import glob
import json
import os
import subprocess

from _site import own_namespaces
from _sites import SMALL, start, within
from harness import Cluster, expect, main

own_namespaces()


def shell(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout.strip()


@contextlib.contextmanager
def unreadable(file, scratch):
    image, disk = scratch + "/image", scratch + "/disk"
    shell(f"mkdir {disk} && truncate -s 16M {image} && mkfs.ext4 -q {image} && mount -o loop {image} {disk}")
    try:
        shell(
            f"cp {file} {disk}/file && mount -o remount,ro {disk} && mount --bind "
            f"{disk}/file {file} && truncate -s 1M {image}"
        )
        shell(f"losetup --set-capacity $(findmnt -no SOURCE {disk})")
        with open(file, "rb") as f:
            os.posix_fadvise(f.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            try:
                assert not f.read(), "the file can still be read"
            except OSError as error:
                assert error.errno == errno.EIO, error
        yield
    finally:
        subprocess.run(["umount", "-l", file, disk])


@contextlib.contextmanager
def altered(file, scratch):
    with open(file, "r+b") as f:
        f.write(b"x")
    yield


def attempt(damage):
    with Cluster(nodes=1, flags=SMALL) as cluster:
        archive = cluster.scratch + "/archive"
        cluster.connect().ok(
            "create table accounts as select g as id, md5(g::text) as name from generate_series(1, 2000) g"
        )
        backup = start(cluster, "backup", "--follow", "--to", archive, "--log", "error")
        try:
            with damage(max(glob.glob(archive + "/*/rows/*"), key=os.path.getsize), cluster.scratch):

                def trouble():
                    restore, age = (
                        cluster.cli("restore", "--dry-run", "--from", archive),
                        json.loads(cluster.cli("status", "--json").stdout)["restorable_age"],
                    )
                    if restore.returncode and age is not None and age < 10:
                        return (
                            f"the status has a restorable moment that is {age:.1f} s old, and a "
                            f"restore says: {restore.stderr.strip()}"
                        )

                if not within(30, lambda: not trouble()):
                    expect(False, f"after 30 s {trouble()}")
        finally:
            backup.kill()


def bad_sector():
    attempt(unreadable)


def control():
    attempt(altered)


main(bad_sector, control)
