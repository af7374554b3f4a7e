"""A whole store that comes a few seconds late often fails to stop a cluster that started on two bad disks. Nothing
has restarted.

Of four stores, store 3 is healed away, store 0 goes down, and a snapshot is taken of store 1's volume. Store 3
comes back, and payments go on.
The power fails, store 2's disk is lost, and store 1 is rolled back. Stores 0, 1 and 2 start, and store 3 a few
seconds later.
It has store 1's later count, and in `holds_everything` a copy of every slice. Yet in many tries the status stays
clean,
and the payments since the snapshot are gone for good. In the others the cluster stops, as it should.

Promise: S5; docs/guarantees.md, "The limit of promise 6", condition 5; replica/trial.rs: "If both disks turn out to
have been bad,
however late, those copies do not count."

Cause (read): `learn_progress` (crates/storage/store/src/replica/progress.rs) keeps only the highest count of each
store. The old disk's new
run has a higher number than the lost one. So the witness overwrites its evidence if it hears any store before store
1 has heard it.
If its map is the newer, store 1 also drops its first messages, counts and all (`hear_map` in gossip.rs).

Should: the cluster stops and says that two disks were bad, or has every commit.
"""

import subprocess
import time

from _site import Site, at_rest, headline, own_namespaces, slices_of, wait
from harness import bugs, expect, main


def attempt(starts_last=True, takes_seats=False):
    with Site(4, 1) as s:
        w = s.write(4, 0.01)
        assert wait(lambda: at_rest(s), 30, 0.5)
        s.kill("s3")
        assert wait(lambda: at_rest(s) and slices_of(s, 3) == 0, 60, 0.5), s.status()
        s.kill("s0")
        assert w.commits_within(10)
        s.pause("s1")
        subprocess.run(["cp", "-a", s.dir(1), s.root + "/snapshot"], check=True)
        s.resume("s1")
        s.store(3)
        if takes_seats:
            assert wait(lambda: at_rest(s) and slices_of(s, 0) == 0, 60, 0.5), s.status()
        time.sleep(1.5)
        s.kill(*s.running)
        w.stop()
        s.wipe(2)
        subprocess.run(
            f"find {s.dir(1)} -type f -delete && cp -a {s.root}/snapshot/. {s.dir(1)}/", shell=True, check=True
        )
        if not starts_last:
            s.store(3)
            time.sleep(1)
        for i in range(3):
            s.store(i)
        s.node(0)
        wait(lambda: s.ready("n0"), 8)
        if starts_last:
            s.store(3)
        if not wait(lambda: "acknowledged commits may be missing" in s.status(), 12, 0.5):
            s.say("with all four:", headline(s)[:300])
            if expect(wait(lambda: s.ready("n0"), 10), "it does not serve, and does not say why"):
                w.compare()
        else:
            s.say("it has stopped")


def tries(**how):
    before = len(bugs)
    for _ in range(8):
        if len(bugs) == before:
            attempt(**how)


def knows_the_count():
    tries()


def holds_everything():
    tries(takes_seats=True)


def control():
    attempt(starts_last=False)


own_namespaces()
main(knows_the_count, holds_everything, control)
