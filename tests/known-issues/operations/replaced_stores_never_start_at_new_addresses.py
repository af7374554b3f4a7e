"""Once two of its stores have been replaced, a cluster does not start from a full stop if their addresses are new, or
only spelled anew.

`renamed`: stores listen on 0.0.0.0, as in the shipped unit. Three new ones are started with the --stores that all
machines have, and the three old ones are removed. The operator then writes the new stores' host names into
--stores, as the manual tells him to keep a remaining store there. Nothing has moved. At the next power cut no store
starts to serve: each had entered its IP address in the map, now finds itself under a name, and takes its directory
for a copy.

`moved`: two stores of three were replaced, and the whole cluster is later stopped and started at other addresses.

In both, --stores lists all the stores in their order, and is the same everywhere. The stores log "list them all in
--stores, in their order", and the status says that each "was given a different --stores". The control moves a
cluster that never replaced a store.

Should: the cluster starts.

Promise: docs/backups.md, "Moving stores": a store at a new address "waits unless its --stores lists all the stores
in their order". docs/operations.md: "After a power cut, start everything in any order. The cluster serves once all
its stores are back".

Cause (read, not proved): `Routes::addresses` (server/src/routes.rs) takes a position in the list for the store's
id, and removed stores leave gaps in the ids. So `find_peers` (store/displacement.rs) never finds every member
listed. Displaced stores tell no map (`vouch_for`), and `StoreBook::hear` takes no id from an answer without one.
"""

from _store_yard import Ledger, Yard, own_network, until
from harness import expect, main


def restart(replaced, change):
    yard = Yard("---")
    yard.host = "0.0.0.0"
    with yard:
        ledger, live = Ledger(yard, clients=1), [0, 1, 2]
        for _ in replaced:
            live.append(len(yard.zones))
            yard.zones.append("-")
            yard.start(yard.stores()[-1])
            if not until(lambda: yard.is_ready(yard.stores()[-1]), 30):
                raise RuntimeError("a store did not join")
        yard.listed = ",".join(map(yard.address, live))
        for old in replaced:
            done = yard.cli("remove-store", yard.address(old))
            if done.returncode:
                raise RuntimeError(done.stderr)
            yard.stop(f"store{old}")
            live.remove(old)
        if not (until(yard.is_whole, 30) and ledger.flows()):
            raise RuntimeError("the cluster is not well")
        names = [f"store{it}" for it in live] + ["node0", "node1"]
        yard.kill(*names)
        if change == "ports":
            yard.port += 500
        yard.listed = ",".join(map(yard.address, live))
        if change == "names":
            yard.listed = yard.listed.replace("127.0.0.1", "localhost")
        for name in names:
            yard.start(name)
        if expect(until(lambda: yard.status()["is_up"], 25), f"down for 25 s: {yard.problems()}"):
            expect(ledger.flows(), "no payments")
            ledger.audit()
        ledger.end()


def renamed():
    restart([0, 1, 2], "names")


def moved():
    restart([0, 1], "ports")


def control():
    restart([], "ports")
    restart([], "names")
    restart([0, 1, 2], None)


own_network()
main(renamed, moved, control)
