"""`tidepool down --dir COPY` stops the original cluster, and says "The data stays in COPY".

Someone copies a cluster's directory to keep or to try something, and stops the copy before touching it. The copy's
cluster.json has the original's processes.

Promise: O1. A command acts on the cluster in `--dir`.

Cause (read, and fits the output): `Cluster::down` in crates/app/tools/local/src/cluster.rs stops whatever the
manifest lists, without checking that those processes use this directory.

Should: stop nothing that runs from another directory.
"""

import subprocess

from harness import Cluster, main, same


def scenario(act):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        copy = cluster.scratch + "/copy"
        subprocess.run(["cp", "-a", cluster.dir, copy])
        print(cluster.cli(act, "--dir", copy).stdout)
        same("the original's dead processes", cluster.dead(), [])


def down():
    scenario("down")


def control():
    scenario("status")


main(down, control)
