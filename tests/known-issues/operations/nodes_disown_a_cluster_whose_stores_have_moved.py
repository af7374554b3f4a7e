"""Once two stores of three have moved to other addresses, a node whose --stores still lists the third never starts
again.

The stores move one at a time while the cluster serves, and get the new list. The nodes run on with the old one,
which still has a store that stays. The status shows no problem. Then `tidepool rollout` (or a power cut) restarts
all nodes, and each waits for good: "waiting for its cluster". The cluster is down. Release 0.5 starts such nodes.
The control moves only one store.

Should: the nodes serve, or else the rollout refuses before it stops them.

Promise: docs/deploy.md: "--stores may list any of the stores", and without --cluster the cluster "must have, or
have had, most of the listed addresses". It has had all three. docs/operations.md asks only for "at least one
remaining store in every --stores". The steps of the upgrade to 0.6 do not mention --cluster.

Cause (read, not proved): `is_list_of` (server/src/adoption.rs) knows the map's addresses and the answering stores'
own lists. The map keeps the address of a store that was removed, but `enlist` (planner/roster.rs) overwrites that
of one that has moved.
"""

from _store_yard import Ledger, Yard, until
from harness import expect, main


def restart_after_moves(moved, how):
    with Yard("---") as yard:
        ledger, old_list, usual = Ledger(yard, clients=1), yard.listed, yard.address
        yard.address = lambda store: usual(store + 50 * (store in moved))
        yard.listed = ",".join(map(yard.address, range(3)))
        for store in range(3):
            yard.stop(f"store{store}")
            yard.start(f"store{store}")
            if not (until(lambda store=store: yard.is_ready(f"store{store}"), 30) and ledger.flows()):
                raise RuntimeError("a store did not come back")
        if not until(yard.is_whole, 30):
            raise RuntimeError(yard.problems())
        if how == "rollout":
            done = yard.cli("rollout", program=yard.other_build())
            print("  the rollout ended with", done.returncode)
        else:
            yard.kill("node0", "node1")
            for node in "node0", "node1":
                yard.start(node, "--stores", old_list)

        def last_words():
            return [line for line in yard.log("node0").splitlines() if "its cluster" in line][-1:]

        if expect(ledger.flows(20), f"no payments for {ledger.standstill():.0f} s: {last_words()}"):
            ledger.audit()
        ledger.end()


def rollout():
    restart_after_moves([0, 1], "rollout")


def nodes_restart():
    restart_after_moves([0, 1], "restart")


def control():
    restart_after_moves([0], "rollout")


main(rollout, nodes_restart, control)
