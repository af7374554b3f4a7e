"""One store's failure during a rollout stops a cluster of six stores for good, as it does one of three.

Six stores are in three zones. While `tidepool rollout` restarts store 0, the machine of store 1 falls silent. Store
0 then waits for store 1 for good, no payment commits, and only `accept-loss --commits-may-be-lost` ends it.
In the control the operator stops store 0 by hand, store 1 falls silent
while it is away, and the cluster goes on once store 0 is started.

Should: commits go on with no operator.

Promise: the changelog:
"With enough stores, one may die while another restarts, and no operator is needed". (docs/operations.md asks that
the store was away "for some seconds", which no store of a rollout is.)

Cause (read, not proved): a store returns beside a dead peer only on a warrant, which needs both peers to have
written it off, swept each other and saved a panel (replica/warrant.rs). `Rollout::replace_store`
(server/src/rollout.rs) has the store run the new program at once, without waiting for that. So each store of a
rollout is at risk until it has caught up, however many there are.
"""

import signal
import time

from _store_yard import Ledger, Yard, until
from harness import bugs, expect, main


def verdict(yard, ledger):
    time.sleep(6)
    if expect(until(lambda: yard.status()["is_up"], 30), f"down for 36 s: {yard.problems()}"):
        expect(ledger.flows(), "no payments")
        ledger.audit()
    ledger.end()


def rollout():
    for _ in range(4):  # Store 0 may have caught up before the signal arrives.
        with Yard("abcabc") as yard:
            ledger, command = Ledger(yard, clients=2), yard.command("rollout", program=yard.other_build())
            while "going on as another program" not in yard.log("store0"):
                if command.poll() is not None:
                    raise RuntimeError(command.stdout.read())
            yard.send(signal.SIGSTOP, "store1")
            verdict(yard, ledger)
            command.kill()
            print("  the command said:", command.stdout.read().strip())
        if bugs:
            return


def control():
    with Yard("abcabc") as yard:
        ledger = Ledger(yard, clients=2)
        yard.stop("store0")
        time.sleep(2)
        yard.send(signal.SIGSTOP, "store1")
        yard.start("store0")
        verdict(yard, ledger)


main(rollout, control)
