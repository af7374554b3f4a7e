"""After a power cut, one zone of three does not come back. The cluster is DOWN, and the status names no step.

`accept-loss --without 0,3` would end the wait and lose nothing, as the script shows. With one store missing the
status says so.

Promise: docs/operations.md, "When stores wait": "Otherwise it waits, and `tidepool status` names the step."

Cause: `about` (crates/app/server/src/advice.rs) gives that advice only if exactly one store is missing.

Should: the status names the step for any number of missing stores.
"""

import time

from _site import Site, headline, own_namespaces, wait
from harness import expect, main


def attempt(gone):
    with Site(6, 1, zones="abcabc") as s:
        w = s.write(2, 0.01)
        time.sleep(1)
        s.kill(*s.running)
        w.stop()
        for i in set(range(6)) - set(gone):
            s.store(i)
        s.node(0)
        time.sleep(7)
        assert not s.ready("n0"), "it did not wait"
        expect("accept-loss --without" in s.status(), "the status names no step: " + headline(s)[:300])
        s.cli("accept-loss", "--without", ",".join(map(str, gone)), "--commits-may-be-lost")
        if expect(wait(lambda: s.ready("n0"), 20), "it stays down"):
            w.compare()


def a_zone_is_gone():
    attempt([0, 3])


def control():
    attempt([3])


own_namespaces()
main(a_zone_is_gone, control)
