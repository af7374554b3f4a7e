"""With four or six stores, one that was paused for some seconds never serves again if a second is killed meanwhile.

Store 0 is paused for eight seconds. Its peers write it off, stand in for it and name arbiters. Store 1 is killed,
and store 0 goes on. No disk is bad, and every arbiter runs. Yet store 0 waits for store 1 for good, and the cluster
is down until an operator runs `accept-loss --commits-may-be-lost`. Had store 0 been killed and started again in
place of going on (the control), the cluster would serve. Restarting it afterwards does not help.

Should: commits go on with no operator.

Promise: docs/operations.md, "When stores wait": one holder is enough if the store "was itself away for that long,
and a store outside the slice can record its return. That takes four stores". docs/known-issues.md admits the paused
store only for three stores, or four in three zones, and says that "more stores avoid it". The changelog says "no
operator is needed".

Cause (read, not proved): when it wakes, store 0 does not know yet that it is written off. Its first heartbeat says
that it is whole, and misses store 1. `Share::hear` (replica/share.rs) passes that to `write_off`, though the word
is of a boot that is void, so the third store raises store 1's boot number. `panel_is_saved_by`
(replica/register.rs) counts store 1's echo only under the earlier number. So `can_take` (replica/warrant.rs) finds
no saved panel, and the dead store can never echo it again.
"""

import signal
import time

from _store_yard import Ledger, Yard, until
from harness import expect, main


def away_during_a_death(zones, is_restarted=False):
    with Yard(zones) as yard:
        ledger = Ledger(yard, clients=2)
        yard.send(signal.SIGSTOP, "store0")
        time.sleep(8)
        if not until(lambda: any("hold all that store 0" in it for it in yard.problems()), 4):
            raise RuntimeError("store 0 was not written off")
        yard.kill("store1")
        time.sleep(0.5)
        if is_restarted:
            yard.kill("store0")
            yard.start("store0")
        else:
            yard.send(signal.SIGCONT, "store0")
        time.sleep(2)
        if expect(
            until(lambda: yard.status()["is_up"], 30), f"with {len(zones)} stores, down for 30 s: {yard.problems()}"
        ):
            expect(ledger.flows(), "no payments")
            ledger.audit()
        ledger.end()


def four_stores():
    away_during_a_death("----")


def six_stores_in_three_zones():
    away_during_a_death("abcabc")


def control():
    away_during_a_death("----", is_restarted=True)


main(four_stores, six_stores_in_three_zones, control)
