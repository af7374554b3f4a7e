"""With five or six stores in three zones, a store can't return beside a dead one if two of the zones have only one
store each.

Zone a has three stores (or four), and zones b and c one each. The store of zone b is stopped in good order, and
written off. The store of zone c dies, and the first is started again. It waits for the dead one, and the cluster is
down until an operator runs `accept-loss`. The control has five stores in zones of two, two and one.

Should: commits go on with no operator, or else the manual and the status say that this shape is not enough.

Promise: docs/operations.md, "When stores wait": "That takes four stores, or five if they are in three zones." The
README and the known issues except only "three stores, or four in three zones".

Cause (read, not proved): `is_sound` (replica/register.rs) wants arbiters that share a slice with each holder, or
with each other, and stores of one zone share none. journal/the-stores-register.md knows that ("if no zone has
three"), but no page of the manual does.
"""

import time

from _store_yard import Ledger, Yard, until
from harness import expect, main


def return_beside_a_death(zones):
    with Yard(zones) as yard:
        ledger = Ledger(yard, clients=2)
        yard.stop("store1")
        time.sleep(2)
        yard.kill("store2")
        yard.start("store1")
        time.sleep(2)
        if expect(until(lambda: yard.status()["is_up"], 25), f"with zones {zones}, down for 25 s: {yard.problems()}"):
            expect(ledger.flows(), "no payments")
            ledger.audit()
        ledger.end()


def five_stores():
    return_beside_a_death("abcaa")


def six_stores():
    return_beside_a_death("abcaaa")


def control():
    return_beside_a_death("abcab")


main(five_stores, six_stores, control)
