"""`remove-store` takes away the last working store of a zone, if a dead one is still listed there.

Six stores are in three zones. Store 5 (zone c) died, and its share was rebuilt. `remove-store` of store 2, the
other one
in zone c, succeeds. Every slice then has two of its three copies in zone a or in zone b, so the loss of either stops
the cluster, and loses commits if the disks are gone. There is no command that takes a removal back.
It also succeeds if the zone's other store is alive but has no room, so that the copies go to the two other zones.

Promise: S10, "It refuses if the others are too few or too full, or would be left with two zones", and S8, "While
there
are three zones, no two copies share one".

Cause (read): `remove` in crates/storage/store/src/planner/roster.rs counts the zones of all `staying()` stores,
well or
not. `has_room_without` (planner/moves.rs) is content with a successor in any zone.

Should: refuse, as it does once the dead store has been removed.
"""

import time

from _site import Site, at_rest, headline, own_namespaces, slices_of, wait
from harness import expect, main


def try_to_remove(s):
    assert wait(lambda: at_rest(s) and len(s.facts()["spare_zones"]) == 3, 60), headline(s)
    done = s.cli("remove-store", s.address(2))
    s.say(done.stdout.strip(), done.stderr.strip()[-200:])
    time.sleep(5)
    expect(done.returncode != 0 or len(s.facts()["spare_zones"]) == 3, "it was removed, and now: " + headline(s))


def other_store_is_dead():
    with Site(6, 1, zones="abcabc") as s:
        s.write(2, 0.01)
        s.kill("s5")
        assert wait(lambda: slices_of(s, 5) == 0, 60, 0.5)
        try_to_remove(s)


def other_store_has_no_room():
    with Site(5, 1, zones="abcabc") as s:
        s.write(2, 0.01)
        s.fill(40)
        s.mount(5, 45)
        s.store(5)
        assert wait(lambda: s.ready("s5"), 30)
        time.sleep(5)
        try_to_remove(s)


def control():
    with Site(6, 1, zones="abcabc") as s:
        s.write(2, 0.01)
        s.kill("s5")
        assert s.cli("remove-store", s.address(5)).returncode == 0
        try_to_remove(s)


own_namespaces()
main(other_store_is_dead, other_store_has_no_room, control)
