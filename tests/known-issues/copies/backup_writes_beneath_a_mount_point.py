"""If a repository is a bind mount from its mount point's own file system, and is unmounted for over 10 s, an unpaired
backup goes on in the mount point. The remount hides that, and the moments in between can't be restored.

Cause: the backup tells an unmounted volume by its device's number, and here that stays the same
(journal/bugs/unmounted-place-was-filled-anew.md).

Should: the backup waits, and the cluster keeps the commits in its spool.
"""

import os
import subprocess
import time
from datetime import UTC, datetime

from _site import own_namespaces
from _sites import SMALL, restored, start
from harness import Cluster, main, same


def unmounted_for(seconds, is_on_its_own_device):
    with Cluster(nodes=1, flags=SMALL) as cluster:
        volume, point = cluster.scratch + "/volume", cluster.scratch + "/mounted"
        os.mkdir(volume)
        os.mkdir(point)
        if is_on_its_own_device:
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", volume], check=True)
        subprocess.run(["mount", "--bind", volume, point], check=True)
        client = cluster.connect()
        client.ok("create table t (id int); create table noise (id int)")

        def work(seconds):
            for _ in range(10 * seconds):
                client.ok("insert into noise values (0)")
                time.sleep(0.1)

        backup = start(cluster, "backup", "--follow", "--to", point)
        try:
            work(2)
            subprocess.run(["umount", "-l", point], check=True)
            work(seconds - 2)
            client.ok("insert into t values (1)")
            work(1)
            moment = datetime.now(UTC).isoformat()
            work(1)
            client.ok("insert into t values (2)")
            subprocess.run(["mount", "--bind", volume, point], check=True)
            work(25)
        finally:
            backup.terminate()
            backup.wait(60)
            subprocess.run(["umount", "-l", point], check=True)
        same("a restore to a moment in between", restored(volume, "table t", "--at", moment), [("1",)])
        if is_on_its_own_device:
            subprocess.run(["umount", "-l", volume], check=True)


def same_device():
    unmounted_for(25, False)


def control():
    unmounted_for(25, True)


own_namespaces()
main(same_device, control)
