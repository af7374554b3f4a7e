"""Four stores start after two bad disks without acknowledged commits, if the whole store that knows better starts
last.

Store 3 is down long enough to be healed away. Store 0 goes down, and a snapshot is taken of store 1's volume. Store
3 comes
back, and payments go on: it hears store 1's count all the while, and in `holds_everything` it takes all of store
0's seats. The power
fails. Store 2's disk is lost, and store 1 is rolled back. Stores 0, 1 and 2 are started, and store 3 some seconds
later.
The cluster serves at once without those payments. Store 3 may stop it when it comes, but not if store 1
has restarted by then: in that case the status is clean, and the payments are gone for good.

Promise: S5, and docs/guarantees.md, "The limit of promise 6", condition 5: with more than three stores "a disk that
went back by
more than about 100 ms shows, in whatever order they start. That takes one of them that had a working link at the
time, and was
not put back too." Store 3 is such a one.

Cause: `is_needed_by_its_peers` (crates/storage/store/src/replica/witness.rs) judges who has a seat, or is written
off, by the
word of the very disks that are on trial, and of the store that was away. Companions are kept only in memory
(trial.rs).

Should: the cluster waits, or has every commit. At the least it stops when store 3 is back.
"""

import subprocess
import time

from _site import Site, at_rest, headline, own_namespaces, slices_of, wait
from harness import expect, main


def attempt(starts_last=True, takes_seats=False, restarts=False):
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
        if wait(lambda: s.ready("n0"), 12):
            if restarts:
                s.stop("s1")
                s.store(1)
                wait(lambda: s.ready("s1"), 10)
            else:
                s.say("it serves:", headline(s)[:200])
                w.compare()
        if starts_last:
            s.store(3)
        time.sleep(6)
        s.say("with all four:", headline(s)[:400])
        if "acknowledged commits may be missing" not in s.status():
            if expect(wait(lambda: s.ready("n0"), 10), "it does not serve, and does not say why"):
                w.compare()


def starts_last():
    attempt()


def holds_everything():
    attempt(takes_seats=True)


def old_store_restarts_meanwhile():
    attempt(restarts=True)


def control():
    attempt(starts_last=False)


own_namespaces()
main(starts_last, holds_everything, old_store_restarts_meanwhile, control)
