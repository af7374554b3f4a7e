"""`tidepool check` exits with 1 and the "problem" `store N is serving`, on a sound cluster whose slices are being
moved.

Promise: O5. The check "runs under load, and exits with 1 if it finds a problem". Here there is none.

Cause (read): a store that is taking over its first slices abstains for a moment (`has_a_say` in
crates/storage/store/src/replica/mod.rs), with its general condition for the reason. `Stores::read` in
crates/app/tools/check/src/copies.rs reports any abstention as a problem, and reads no more of that store's copies.

It is a race, so the script checks over and over while stores come and go.

Should: ask again, and report no problem.
"""

import threading
import time

from _site import Site, own_namespaces, wait
from harness import expect, main


def checks(are_moving):
    with Site(4, 2, store_flags=["--catch-up-mib", 2]) as s:
        s.write(2, 0.01)
        s.fill(20)
        results, done = [], threading.Event()

        def keep_checking():
            while not done.is_set():
                results.append(s.cli("check", listed=[0]))

        checkers = [threading.Thread(target=keep_checking, daemon=True) for _ in range(6)]
        for it in checkers:
            it.start()
        for new in range(4, 12):
            if any(it.returncode != 0 for it in results):
                break
            if are_moving:
                s.store(new)
                assert wait(lambda new=new: s.ready(f"s{new}"), 20)
                assert s.cli("remove-store", s.address(new - 3), listed=[0]).returncode == 0
            time.sleep(1)
        done.set()
        for it in checkers:
            it.join()
        failed = [
            [line.strip() for line in (it.stdout + it.stderr).splitlines() if "!" in line or "error" in line]
            for it in results
            if it.returncode != 0
        ]
        expect(not failed, f"{len(failed)} of {len(results)} checks failed: {failed[:4]}")


def stores_are_replaced():
    checks(True)


def control():
    checks(False)


own_namespaces()
main(stores_are_replaced, control)
