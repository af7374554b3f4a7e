"""`accept-loss` with no store named skips a running, whole store, because an earlier `--without` named it.

After a power cut store 0 has an empty disk, store 1 an older copy, and store 2 does not start. The status advises
`accept-loss --without 2`. That ends no wait: the stores now find their two bad disks, and nothing serves. Store 2
is then
mended, and starts on its own directory, with every commit. The status, which shows all three running, advises
`accept-loss`: "it assumes that the remaining disks hold every commit". They do. Yet stores 0 and 1 serve without
copying from store 2.
A committed table is missing, or the node panics in its recovery ("page ... is linked, yet the stores never had it").

Promise: docs/operations.md, "When stores wait": "`accept-loss` gives up only what it names", and its third row.

Cause: `Share::waive` (crates/storage/store/src/replica/waiver.rs) only extends `Waiver::without`, and `can_skip`
(catch_up.rs)
skips such a store although it has answered since, before anything was served without it. `Presence::is_given_up`
and the
control plane's `given_up` are never taken back either.

Should: a store that answers before the catch-up has ended is copied from, and every commit is there.
"""

import subprocess
import time

from _site import Site, own_namespaces, wait
from harness import bugs, expect, main
from pgwire import Lost, SqlError


def attempt(gives_up_first):
    with Site(3, 1) as s:
        w = s.write(4)
        time.sleep(1)
        s.pause("s1")
        subprocess.run(["cp", "-a", s.dir(1), s.root + "/copy"], check=True)
        s.resume("s1")
        time.sleep(2)
        w.stop()
        time.sleep(1)
        s.kill(*s.running)
        s.wipe(0)
        s.wipe(1)
        subprocess.run(["cp", "-a", s.root + "/copy", s.dir(1)], check=True)
        for i in (0, 1):
            s.store(i)
        s.node(0)

        def is_bereft():
            return s.status().count("acknowledged commits may be missing") >= 2

        assert wait(lambda: "--without 2" in s.status(), 20), s.status()
        time.sleep(2)
        if gives_up_first:
            assert s.cli("accept-loss", "--without", 2, "--commits-may-be-lost").returncode == 0
            assert wait(is_bereft, 10), "the stores did not wait with two bad disks"
        s.store(2)
        time.sleep(3)
        assert wait(is_bereft, 10), s.status()
        assert s.cli("accept-loss", "--commits-may-be-lost").returncode == 0
        wait(lambda: s.ready("n0") or not s.alive("n0"), 20)
        panics = [line for line in s.log("n0").splitlines() if "panicked" in line or "never had" in line]
        if not expect(s.ready("n0"), f"the cluster stays down: {panics[:2]}"):
            return
        try:
            w.compare()
        except (SqlError, Lost) as error:
            expect(False, f"the payments cannot be read: {error}")


def given_up_and_back():
    before = len(bugs)
    for _ in range(3):
        if len(bugs) == before:
            attempt(True)


def control():
    attempt(False)


own_namespaces()
main(given_up_and_back, control)
