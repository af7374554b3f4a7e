"""`status` says "Can still lose 1 store", and names no problem, while a store is cut off. One more stop then takes
the cluster down.

The status only asks each store whether it serves. A store that the nodes can't reach says yes, for as long as the
cut
lasts. So does a store without a vote that no one at all can reach but the operator, even after its peers have
written it off.
An operator who goes by the status restarts another store, and all commits stop.

Promise: O4, "`tidepool status` says ... which stores and zones it can still lose", and docs/operations.md, "stop no
other store until `tidepool status` says that one can be lost".

Cause (read): `Margin::spare` in crates/app/server/src/margin.rs goes by each store's own word. `Health::of`
(status.rs)
lowers that only for `cuts_between_voters`. It uses neither the peers' silences and write-offs, nor anything from
the nodes
about which stores they reach.

Should: say that no store can be lost, or else go on serving when one is.
"""

import os
import time

from _site import Site, cut, headline, mend, own_namespaces, wait
from harness import expect, main


def goes_by_the_status(s, w, victim):
    said, facts = headline(s), s.facts()
    s.say(said)
    if facts["spare_stores"] >= 1:
        s.stop(victim)
        time.sleep(4)
        serves = wait(lambda: s.ready("n0") or s.ready("n1"), 20) and w.commits_within(5)
        expect(serves, f'the status said "{said}", but with {victim} stopped no node serves for 20 s')
    mend()


def nodes_cannot_reach_a_store():
    with Site(3, 2) as s:
        w = s.write(2, 0.01)
        cut(s, ["s2"], ["n0", "n1"])
        time.sleep(20)
        goes_by_the_status(s, w, "s1")


def no_one_reaches_a_store_without_a_vote():
    with Site(4, 2) as s:
        w = s.write(2, 0.01)
        s.fill(10)
        cut(s, ["s3"], ["s0", "s1", "s2", "n0", "n1"])
        time.sleep(7)
        goes_by_the_status(s, w, "s1")


def control():
    with Site(3, 2) as s:
        w = s.write(2, 0.01)
        time.sleep(3)
        goes_by_the_status(s, w, "s1")


os.environ["GROUPS_FOR_CUTS"] = "1"
own_namespaces()
main(nodes_cannot_reach_a_store, no_one_reaches_a_store_without_a_vote, control)
