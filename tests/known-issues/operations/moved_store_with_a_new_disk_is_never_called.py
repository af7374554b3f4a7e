"""After a power cut that costs one disk, the cluster stays down if that store had once moved to another address.

Store 0 moves while the cluster serves, and its own --stores gets the new address. The other two are not touched:
the map has the new address, and they also find it after a power cut (the control). Then the power fails, and store
0 comes back on an empty directory, as the manual says. The others go on calling its first address, and wait for it.
It "waits for `tidepool init`". The status reaches all three, and names no step that ends the wait.

Should: store 0 catches up, and the cluster serves.

Promise: docs/operations.md: "Start them, on an empty directory where the disk is gone", and "`tidepool status`
names the step that ends the wait". docs/deploy.md: "--stores may list any of the stores".

Cause (read, not proved): `Routes::addresses` (server/src/routes.rs) takes the listed address at a store's position
before the map's. If no one answers there, `accept_fallback` takes the map's only from a store whose own map shows
its peers. An empty store has none, and can't get one, since a lane answers a peer only on the link that it has
dialled itself (`serve_link` in store/src/process/lane.rs).
"""

import shutil
import time

from _store_yard import Ledger, Yard, until
from harness import expect, main


def power_cut_after_a_move(is_disk_lost, are_lists_renewed=False):
    with Yard("---") as yard:
        ledger, old_list, usual = Ledger(yard, clients=1), yard.listed, yard.address
        yard.stop("store0")
        yard.address = lambda store: usual(store + 50 * (store == 0))
        yard.listed = ",".join(map(yard.address, range(3)))
        yard.start("store0")
        if not (until(yard.is_whole, 30) and ledger.flows()):
            raise RuntimeError("the store did not move")
        yard.kill(*yard.names())
        if is_disk_lost:
            shutil.rmtree(yard.data("store0"))
        for name in "store1", "store2", "node0", "node1":
            yard.start(name, "--stores", yard.listed if are_lists_renewed else old_list)
        time.sleep(2)
        yard.start("store0")
        if expect(until(lambda: yard.status()["is_up"], 30), f"down for 30 s: {yard.problems()}"):
            expect(ledger.flows(), "no payments")
            ledger.audit()
        ledger.end()


def disk_is_lost():
    power_cut_after_a_move(True)


def control():
    power_cut_after_a_move(False)
    power_cut_after_a_move(True, are_lists_renewed=True)


main(disk_is_lost, control)
