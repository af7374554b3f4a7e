"""With all three stores running and no disk lost, the cluster should serve (docs/backups.md, "Moving
stores"). It stays down.

One store is paused for 7 s. A second dies, the first goes on, and the second is started at a new address, on its
own disk, with a `--stores` that lists all three. The other two refuse it for ever ("not the process at that store's
address"), and status only says that each store waits for another. Restarting them with the new list ends it.

Cause (suspected): the others learn the address only through `stay_enlisted`
(crates/app/server/src/store/placing.rs), which does not get through while the woken store waits for the moved one.
"""

import signal
import time

from _store_yard import Ledger, Yard
from harness import expect, main


def play(pauses, moves):
    with Yard("---", nodes=1) as yard:
        ledger = Ledger(yard, 2, 0.02, 2000)
        assert ledger.flows(10, 30)
        if pauses:
            yard.send(signal.SIGSTOP, "store0"), time.sleep(7)
        yard.kill("store1"), yard.send(signal.SIGCONT, "store0"), time.sleep(2)
        if moves:
            yard.address = lambda store: Yard.address(yard, 21 if store == 1 else store)
            yard.listed = ",".join(map(yard.address, range(3)))
        yard.start("store1")
        if not expect(ledger.flows(30, 30), f"the cluster is down: {yard.problems()}"):
            for name in "store0", "store2":
                yard.stop(name), yard.start(name)
            print("after a restart of the other two with the new list, it serves:", ledger.flows(30, 30))
        ledger.audit(), ledger.end()


def paused_and_moved():
    play(True, True)


def control():
    play(True, False), play(False, True)


main(paused_and_moved, control)
