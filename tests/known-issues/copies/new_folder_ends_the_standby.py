"""A full stop of the first site, or 35 s without its backup, ends the standby for good, and leaves a gap in the
archive (known bug K2).

The backup begins a new folder. The standby exits, gets no later commit however often it is started, and `promote
--from` refuses it.
It must be built anew, and until then there is none. Commits of the gap can't be restored with `--at`.

Promise: the brief's "Killing, pausing, cutting off or restarting a node may cost time". The manual states this
limit (K6, K12).

Cause (read): holds on the logs are only in the nodes' memory, and lapse after 30 s (`Holds` in
compute/node/src/wal/archive.rs).
Then `Commits::check_witnesses` gives `Error::Gap`, and a standby can't go on from one series to the next
(`Follower::check_series`).

Should: the standby goes on following.
"""

import time

from _sites import SMALL, lose, start, within
from harness import Cluster, expect, main


def scenario(outage):
    with Cluster(nodes=2, flags=SMALL) as first, Cluster(nodes=1, flags=SMALL, offset=500) as second:
        archive, tools = first.scratch + "/archive", []
        first.connect().ok("create table payments (id int)")
        try:
            tools.append(start(first, "backup", "--follow", "--to", archive))
            tools.append(start(second, "standby", "--from", archive))
            tools[0].terminate()
            tools[0].wait(30)
            outage(first)
            first.connect().ok("insert into payments values (1)")
            tools.append(start(first, "backup", "--follow", "--to", archive))
            follows = within(25, lambda: second.connect().ok("table payments"))
            expect(follows, f"the standby lacks a commit after 25 s; its exit status is {tools[1].poll()}")
        finally:
            for tool in tools:
                tool.kill()


def full_stop():
    scenario(lambda first: (first.cli("down", check=True), first.up()))


def power_cut():
    scenario(lambda first: (lose(first), first.up()))


def backup_is_down():
    scenario(lambda first: time.sleep(35))


def control():
    scenario(lambda first: time.sleep(5))


main(full_stop, power_cut, backup_is_down, control)
