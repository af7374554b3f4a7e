"""After a power cut in which one disk is lost, the cluster waits for a store that died long before, and whose share
has been rebuilt.

One store of four or five dies. The others rebuild its share, and the status says "Can still lose 1 store". Then the
power fails, and one store comes back
on an empty disk. Every slice has two good copies. Yet nothing starts: all wait for the dead store, "which may hold
acknowledged writes that it lacks".

Promise: S2 and S7, S4 ("unless one was dead already"), F13, and the status's own word. The build before ca419dd9
and 542ab92a starts in 2 s, with every commit.

Cause (read): `needs_all` in crates/storage/store/src/replica/witness.rs, and `has_witnesses` in
crates/storage/raft/src/plane.rs. It is deliberate:
the "Cost" of journal/bugs/witness-that-was-away-not-awaited.md. `accept-loss --without` ends the wait, and loses
nothing.

Should: it starts by itself.
"""

import os
import time

from _site import Site, at_rest, headline, wait
from harness import expect, main


def scenario(stores, cuts_power=True, loses_disk=True):
    with Site(stores, 1) as s:
        w = s.write(2, 0.02)
        time.sleep(3)
        s.kill(f"s{stores - 1}")
        time.sleep(20)
        assert wait(lambda: at_rest(s), 25, 1), "its share was not rebuilt"
        time.sleep(float(os.environ.get("REST", 3)))
        s.kill(*(s.running if cuts_power else ["s0"]))
        if loses_disk:
            s.wipe(0)
        for i in range(stores - 1 if cuts_power else 1):
            s.store(i)
        if cuts_power:
            s.node(0)
        if expect(w.commits_within(25) and wait(lambda: s.ready("s0"), 20), "not back after 25 s: " + headline(s)):
            w.compare()


def five_stores():
    scenario(5)


def four_stores():
    scenario(4)


def control():
    scenario(5, loses_disk=False)


def control_without_a_power_cut():
    scenario(5, cuts_power=False)


main(five_stores, four_stores, control, control_without_a_power_cut)
