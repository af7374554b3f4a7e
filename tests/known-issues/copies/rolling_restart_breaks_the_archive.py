"""A rolling restart of the nodes, done as the manual says, breaks the archive and ends the standby for good.

What a user sees: each node in turn gets SIGTERM and is started again, and the next waits for its `/ready`. The
cluster serves throughout, and the backup
runs throughout. Yet the backup logs "starting a new series: ... all nodes restarted". Nothing can be restored from
then until all rows have been read
again. The standby exits with "the archive broke off", lacks every later commit, and has to be built anew.

Promise: K6 (a new folder only after a long stop, a lost backlog or files, or "if every node restarts at once"), K1
(a backup outlives nodes), K10, U1.
docs/operations.md: "Restart one process at a time, and wait for its `/ready` before the next". The backup's README:
"the guarantee passes from node to
node through any rolling restart".

Cause (read; the control shows that the pace decides): a node that joins has no hold on the logs until the backup's
next segment asks for
one (`Commits::next_segment` in crates/app/tools/backup/src/commits.rs), which is once a second, or every 5 s while
the archive is behind. Neither
`/ready` nor a leaving node waits for that, and holds are not handed over. A small cluster restarts within that
time, so no witness is left.

Should: the place still has one folder, and the standby gets a commit that is made after the restarts.
"""

import os
import time

from _site import Site, wait
from _sites import SMALL, start
from harness import Cluster, expect, main


def attempt(nodes, rest):
    with Site(nodes=nodes) as first, Cluster(nodes=1, flags=SMALL, offset=500) as second:
        archive = first.root + "/archive"
        first.connect().ok("create table payments (id int primary key)")
        first.spawn("b0", "backup", "--follow", "--to", archive, "--stores", first.list())
        assert wait(lambda: "is complete" in first.log("b0"), 60), first.log("b0")
        standby = start(second, "standby", "--from", archive)
        try:
            for round in range(1, 6):  # noqa: B007
                began = time.time()
                for i in range(nodes):
                    first.stop(f"n{i}")
                    first.node(i)
                    assert wait(lambda i=i: first.ready(f"n{i}"), 60, 0.02), "the node did not come back"
                    time.sleep(rest)
                took = time.time() - began
                time.sleep(2.3)
                if len(os.listdir(archive)) > 1:
                    break
            expect(
                len(os.listdir(archive)) == 1,
                f"rolling restart {round}, of {took:.2f} s, made a new folder: {first.log('b0').splitlines()[1:2]}",
            )
            first.connect().ok("insert into payments values (1)")
            c = second.connect()
            expect(
                wait(lambda: c.ok("select * from payments"), 15),
                f"the standby lacks a commit of 15 s ago; its exit status is {standby.poll()}",
            )
        finally:
            standby.kill()


def two_nodes():
    attempt(2, rest=0)


def three_nodes():
    attempt(3, rest=0)


def control():
    attempt(2, rest=2.5)


main(two_nodes, three_nodes, control)
