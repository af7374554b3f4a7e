"""On a cluster that `tidepool up` made, a node that dies between the installation of a new build and its rollout does
not come back.

The new build is installed in place of the old one, as scripts/try-upgrade does. A node is killed, and `tidepool up`
starts it again. It finds no program of the members' build and stays outside, so `up` waits for five minutes and
fails. In the control the new build is installed under another name.

Should: the node runs the members' program and serves.

Promise: docs/upgrading.md: such a node "runs their program in place of its own. It looks for that in --programs,
under the build's name. The package and `tidepool up` put it there."

Cause (read, not proved): `Cluster::offer` (tools/local/src/cluster.rs) puts a symbolic link there, where the
package puts a copy. After the installation the link that is named for the old build leads to the new program.
"""

import os
import subprocess

import harness
from _store_yard import build_of
from harness import TIDEPOOL, Cluster, expect, main, same


def node_dies_before_the_rollout(name_of_new):
    cluster, program = Cluster(nodes=2, flags=["--threads", 1]), open(TIDEPOOL, "rb").read()

    def install(name, content):
        with open(os.open(cluster.scratch + "/draft", os.O_WRONLY | os.O_CREAT, 0o755), "wb") as f:
            f.write(content)
        os.rename(cluster.scratch + "/draft", f"{cluster.scratch}/{name}")
        harness.TIDEPOOL = f"{cluster.scratch}/{name}"

    install("tidepool", program)
    with cluster:
        install(
            name_of_new, program.replace(build_of(TIDEPOOL).encode(), b"0123456789abcdef")
        )  # Another build, as in the project's tests.
        cluster.kill("node1")
        try:
            done = cluster.up(check=False, timeout=25)
        except subprocess.TimeoutExpired as late:
            return expect(False, f"`up` still waits after 25 s: {late.stderr.decode().splitlines()[-1]}")
        same("the status of `up`", done.returncode, 0)
        same("node1", cluster.connect(1).one("select 1"), "1")


def installed_in_place():
    node_dies_before_the_rollout("tidepool")


def control():
    node_dies_before_the_rollout("tidepool-new")


main(installed_in_place, control)
