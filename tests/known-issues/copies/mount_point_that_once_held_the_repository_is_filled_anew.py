"""A backup on a bare mount point should wait, and the commits stay in the spool (docs/backups.md).
It does not if the repository once lay in that very directory.

The repository begins in /mnt/backups on the machine's own disk. The operator stops the backup, moves the files to a
volume, mounts that at the same path, and starts the backup: a move as in the manual. When the volume is later
missing at a start, the backup begins a new series beneath the mount point, and the cluster gives up the real
repository's commits. Once the volume is back, that series is hidden, and no moment of the outage can be restored.
The backup then waits for the hidden series, and archives nothing until `--retire`.

Cause: the label `user.tidepool.followed` stays on the emptied directory and still names the live series, so `has`
in crates/app/tools/backup/src/volume.rs takes the mount point for a repository that has lost its files. (Mounting
is played by renames here, which keep each directory's inode and attributes.)
"""

import datetime
import os
import shutil
import subprocess
import time

from harness import TIDEPOOL, Cluster, expect, main


def outage(began_there):
    with Cluster(1, ["--threads", 1], cache_mib=128) as cluster:
        path, volume, beneath = (f"{cluster.scratch}/{it}" for it in ("backups", "volume", "beneath"))

        def mount():
            os.rename(path, beneath), os.rename(volume, path)

        def unmount():
            os.rename(path, volume), os.rename(beneath, path)

        def back_up(seconds):
            backup = subprocess.Popen(
                [TIDEPOOL, "backup", "--follow", "--to", path, "--dir", cluster.dir],
                stdout=subprocess.DEVNULL,
                stderr=open(cluster.scratch + "/backup.log", "w"),
            )
            try:
                for _ in range(seconds * 10):
                    client.ok("insert into payments default values"), time.sleep(0.1)
            finally:
                backup.terminate(), backup.wait()

        client = cluster.connect()
        client.ok("create table payments (id serial primary key)")
        os.mkdir(path), os.mkdir(volume)
        if began_there:
            back_up(3)
            for name in os.listdir(path):
                shutil.move(f"{path}/{name}", volume)
        mount(), back_up(4), unmount()
        moment = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=15)).isoformat()
        back_up(36)
        expect(not os.listdir(path), f"the backup has written {os.listdir(path)} beneath the mount point")
        mount(), back_up(25)
        said = open(cluster.scratch + "/backup.log").read()
        expect("waiting for it" not in said, f"with the volume back, the backup archives nothing: {said[-400:]!r}")
        done = cluster.cli("restore", "--from", path, "--dry-run", "--at", moment)
        expect(done.returncode == 0, f"a moment of the outage is refused: {done.stderr.strip()}")


def moved_onto_a_volume():
    outage(True)


def control():
    outage(False)


main(moved_onto_a_volume, control)
