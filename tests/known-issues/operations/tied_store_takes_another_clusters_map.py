"""A new store with --cluster is taken over by another cluster that still calls its address.

Two clusters share a secret, as sites do. The first has four stores, and its store 3 has died and been healed away.
That machine gets an empty disk, and is added to the second cluster, with that one's --stores and --cluster. It is
store 3 there too. The first cluster's stores are still calling it, and it writes their map and cluster to its disk.
It never serves the second, which now lists a store that it can't use. In the control the first cluster is stopped.

Should: the store refuses the first cluster, and serves the second.

Promise: docs/deploy.md: "With --cluster ID, a process or a command refuses any other cluster, even one with the
same secret and addresses."

Cause (read, not proved): `Store::accept` (server/src/store.rs) refuses links whose greeting names another cluster,
but stores name none when they call each other (`dialer` in store/src/process/lane.rs). `Replica::hear_map`
(replica/gossip.rs) lets an empty lane follow the first map that it hears, and is not told the process's cluster.
"""

import shutil
import time

from _store_yard import Ledger, Yard, until
from harness import expect, main


def reuse_a_machine(is_first_running):
    with Yard("----", nodes=1) as first:
        second = Yard("---", nodes=1, offset=500)
        shutil.copy(first.dir + "/secret", second.dir + "/secret")
        with second:
            ledger = Ledger(second, clients=1, rows=1000)
            first.kill("store3")
            time.sleep(17)
            if not is_first_running:
                first.kill(*first.names())
            usual, second.address = second.address, lambda store: first.address(3) if store == 3 else usual(store)
            second.zones.append("-")
            for _ in range(3):
                second.start("store3", "--cluster", second.id)
                if not expect(
                    until(lambda: second.is_ready("store3") and second.is_whole(), 15),
                    f"the store does not serve its cluster {second.id}; the other is {first.id}: {second.problems()} "
                    f"{second.log('store3').splitlines()[-1]}",
                ):
                    break
                second.kill("store3")
                shutil.rmtree(second.data("store3"))
            ledger.end()


def first_cluster_calls():
    reuse_a_machine(True)


def control():
    reuse_a_machine(False)


main(first_cluster_calls, control)
