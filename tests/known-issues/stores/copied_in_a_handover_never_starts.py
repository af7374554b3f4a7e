"""A cluster that was stopped in the middle of handovers never starts from copies of its directories.

A store is being removed, so its slices go to several others. The cluster is stopped with SIGTERM, and every
directory is
copied, to move it to other machines or larger disks. All stores run on the copies and reach each other. Two of them
wait
for each other for ever ("waits for store N, which may hold acknowledged writes that it lacks"). No disk is bad. The
status
names no way out, and `accept-loss` does not help. The original directories do start, if they are still there.

Promise: O2 and S6 (any order of starting works), and docs/guarantees.md, where replacing the directories by copies
is "how a
cluster is moved". docs/operations.md, "When stores wait", has no such case.

Cause (read, and borne out by the control): a store whose files are a copy has doubts, and so finishes the boot of
all its slices
at once or of none (`review_doubts` in crates/storage/store/src/replica/share.rs, `finish_catching_up` in
catch_up.rs). A successor
answers no peer until it has finished (`Share::answer` in questions.rs). Two stores that are each the successor in a
slice that the
other holds then each need the other to finish first. Healing, removal and rebalancing all make such pairs.

The cut only makes the handovers last until the stop. Large slices under load do the same.

Should: the cluster starts, with every commit.
"""

import os
import subprocess

from _site import Site, cut, headline, leader, mend, own_namespaces
from harness import expect, main


def stopped_in_a_handover(is_copied):
    with Site(4, 2) as s:
        w = s.write(2, 0.01)
        leaving, one, other = (i for i in range(4) if i != leader(s))
        cut(s, [f"s{one}"], [f"s{other}", f"s{leaving}"])
        cut(s, [f"s{other}"], [f"s{leaving}"])
        s.cli("remove-store", s.address(leaving), timeout=4)
        s.stop("n0", "n1")
        s.stop(*(f"s{i}" for i in range(4)))
        mend()
        for i in range(4):
            if is_copied:
                subprocess.run(["cp", "-a", s.dir(i), s.dir(i) + ".moved"], check=True)
        for i in range(4):
            s.store(i, dir=s.dir(i) + ".moved" * is_copied)
        for i in range(2):
            s.node(i)
        if not expect(w.commits_within(30), "no commit for 30 s: " + headline(s)):
            s.say(s.cli("accept-loss", "--commits-may-be-lost").stdout.strip())
            s.say("after that it", "serves" if w.commits_within(15) else "still does not serve")
        else:
            w.compare()


def directories_are_copied():
    stopped_in_a_handover(True)


def control():
    stopped_in_a_handover(False)


os.environ["GROUPS_FOR_CUTS"] = "1"
own_namespaces()
main(directories_are_copied, control)
