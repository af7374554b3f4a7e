"""`promote` and `standby` still fail, after a minute, with "the nodes did not all join again", if their machine
can't reach one healthy node of three.

It takes only that the first site's nodes have joined more often than the second's, as after a few restarts. The
error names no node.
Only the tool's way to that node is cut, by a rule for the tool's group in a network namespace of the script's own.

Promise: journal/bugs/promote-needed-every-node.md: "Another member passes the request on."

Cause (read): `Operator::skip_incarnations` (server/src/operator.rs) sends `Task::StartOver` straight to each member
whose number is too low. Only `EndStaleSessions` is passed on.

Should: both do their work.
"""

import os
import subprocess
import sys
import time

from _by_hand import sites, within
from harness import PORT, TIDEPOOL, expect, main
from pgwire import SqlError

if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], dict(os.environ, IN_OWN_NETWORK="1"))
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
GROUP = 4242
subprocess.run(
    ["nft", "-f", "-"],
    text=True,
    check=True,
    input="table inet cut { chain out { type filter hook output priority 0; "
    f"meta skgid {GROUP} tcp dport {PORT + 602} reject with tcp reset; }}; }}\n",
)


def run(tool, says, group):
    with sites("first", "second") as (first, second):
        first.start(nodes=2)
        second.start(nodes=3)
        first.connect().ok("create table payments as select generate_series(1, 100) id")
        archive = first.scratch + "/archive"
        first.tool("backup", "--follow", "--to", archive, says="is complete")
        if tool == "promote":
            second.tool("standby", "--from", archive, says="serves reads")
        for _ in range(6):
            first.stop("node1")
            first.node(1)
            first.wait("node1")
        first.connect(1).ok("insert into payments values (101)")
        time.sleep(3)
        with open(f"{second.scratch}/second-{tool}.log", "w") as log:
            second.running[tool] = subprocess.Popen(
                [TIDEPOOL, tool, "--from", archive], env=second.env(None), group=group, stdout=log, stderr=log
            )
        within(90, lambda: says in second.log(tool) or second.running[tool].poll() is not None)
        expect(
            says in second.log(tool),
            f'{tool} has not said "{says}", but {second.log(tool)!r} (exit code {second.running[tool].poll()})',
        )
        if tool == "promote":
            try:
                second.connect().ok("insert into payments values (102)")
            except SqlError as error:
                expect(False, f"the second site takes no writes: {error}")


def promote():
    run("promote", "Promoted", GROUP)


def standby():
    run("standby", "serves reads", GROUP)


def control():
    run("promote", "Promoted", None)


main(promote, standby, control)
