"""`add-stores` says "The pages are spread over all 4 stores" while the new store has no page, if another store has
just died.

One of three stores dies, and the operator adds one at once. `add-stores` returns after the logs have moved. The
pages move
only 15 s after the death, so all of them are on two disks when it reports success.

Promise: S9, "It takes its share of logs and pages ... `tidepool add-stores` waits until that is done."

Cause (read): `add_stores` in crates/app/server/src/growth.rs takes three seconds without a new map for the end. The
planner
does nothing while a store is neither calm nor dead (`balance` in crates/storage/store/src/planner/moves.rs).

Should: return only once the new store has its share of both.
"""

from _site import Site, own_namespaces
from harness import expect, main


def adds_one(has_death):
    with Site(3, 1) as s:
        s.write(2, 0.01)
        if has_death:
            s.kill("s2")
        s.store(3)
        done = s.cli("add-stores", listed=[0, 3])
        assert done.returncode == 0, done.stderr
        new = next(it for it in s.facts()["stores"] if it["address"] == s.address(3))
        expect(new["page_slices"] > 0, f"it said {done.stdout.strip()!r}, and the new store has no slice of the pages")


def after_a_death():
    adds_one(True)


def control():
    adds_one(False)


own_namespaces()
main(after_a_death, control)
