"""`--dir DIR` on the command line is silently ignored if TIDEPOOL_STORES is set, so the command acts on another
cluster.

Step 4 of "Deploy" has the operator export TIDEPOOL_STORES and TIDEPOOL_SECRET_FILE. In that shell they later
rehearse on a cluster made by `tidepool up --dir drill`.
`drain node1 --dir drill` stops production's node1. `status --dir drill` and `check --dir drill` say that all is
well, even if the drill is down. `backup --dir drill` backs up production.
`promote`, `remove-store`, `upgrade` and `accept-loss` choose their cluster in the same way. No output names the
cluster.

Promise: operations.md, commands "take either `--dir DIR` ... or `--stores` and `--secret-file`"; O4 (status exits 1
if the cluster is down).

Cause (read, and fits the output): `Whereabouts::find` in crates/app/tidepool/src/operate.rs prefers `stores` to
`dir`, whether each came from a flag or from a variable.

Should: let a flag win over a variable, or refuse to guess.
"""

import os
import subprocess
import time

from harness import TIDEPOOL, Cluster, expect, main, same


def scenario(act, exported=True):
    with (
        Cluster(nodes=2, flags=["--threads", 1]) as production,
        Cluster(nodes=2, flags=["--threads", 1], offset=50) as drill,
    ):
        argv = production.processes()["node0"]["argv"]
        env = (
            dict(TIDEPOOL_STORES=argv[argv.index("--stores") + 1], TIDEPOOL_SECRET_FILE=production.dir + "/secret")
            if exported
            else {}
        )

        def run(*args):
            done = subprocess.run(
                [TIDEPOOL, *args, "--dir", drill.dir],
                env=dict(os.environ, **env),
                capture_output=True,
                text=True,
                timeout=100,
            )
            print(done.stdout + done.stderr, end="")
            return done.returncode

        act(production, drill, run)


def draining(production, drill, run):
    run("drain", "node1")
    time.sleep(2)
    same("production's dead processes after a drain with the drill's --dir", production.dead(), [])


def asking(production, drill, run):
    drill.cli("down", check=True)
    expect(run("status") != 0, "the status of a cluster that is down says that it is up")


def drain():
    scenario(draining)


def status():
    scenario(asking)


def control():
    scenario(draining, exported=False)


main(drain, status, control)
