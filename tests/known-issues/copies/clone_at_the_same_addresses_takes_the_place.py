"""A clone that runs under the original's addresses takes its place of backups, and a restore gives the clone's rows.

Cause: such a copy looks just like a cluster whose stores have moved (docs/backups.md).

Should: the original can go on backing up, and a restore gives its rows.
"""

import os
import shutil
import subprocess

from _sites import SMALL, restored
from harness import Cluster, expect, main, same


def run(is_clone_backed_up):
    with Cluster(nodes=1, flags=SMALL) as cluster:
        archive, aside = cluster.scratch + "/archive", cluster.scratch + "/original"
        cluster.connect().ok("create table payments (memo text)")
        cluster.cli("backup", "--to", archive, check=True)
        cluster.cli("down", check=True)

        os.rename(cluster.dir, aside)
        subprocess.run(["cp", "-a", "--sparse=always", aside, cluster.dir], check=True)
        cluster.up()
        cluster.connect().ok("insert into payments values ('a test')")
        if is_clone_backed_up:
            cluster.cli("backup", "--to", archive)
        cluster.cli("down", check=True)
        shutil.rmtree(cluster.dir)

        os.rename(aside, cluster.dir)
        cluster.up()
        cluster.connect().ok("insert into payments values ('real money')")
        done = cluster.cli("backup", "--to", archive)
        expect(not done.returncode, f"the original's backup ends with: {done.stderr.strip()}")
        same("the restored payments", restored(archive, "table payments"), [("real money",)])


def clone_backs_up_first():
    run(is_clone_backed_up=True)


def control():
    run(is_clone_backed_up=False)


main(clone_backs_up_first, control)
