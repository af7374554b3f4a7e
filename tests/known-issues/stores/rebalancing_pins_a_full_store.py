"""A store with a full disk can't be relieved or removed, since rebalancing has taken its slices and waits for it.

Another program keeps one of three stores' disks full. The operator adds a store, and runs `remove-store` on the
full one.
Most slices move. Some never do: the status says "Rebalancing: 5 slices and 1 MiB to copy, in about 1 s" for ever,
and
"Can still lose no store", and `remove-store` never returns. It ends only if the full store is killed, or gets space.

Promise: S10 ("Remove a store, dead or alive ... and stop it when that returns"), S9 (`add-stores` waits until the
share has moved) and O4 (the healing time).

Cause (read): crates/storage/store/src/planner/moves.rs. `even_out` starts to move a healthy holder's seat, since
`is_at_rest` holds for a full store too. `advance` won't seat the successor while one of the two others is full
(`are_others_ready`), and calls a move off for another holder only if that is dead (`is_in_the_way`). A slice has one
handover at a time, so `vacate` and `shed` never get to move the full store's own seat.

Should: the full store's seats move, and `remove-store` returns.
"""

import time

from _site import Site, headline, leader, own_namespaces, runaway_file, slices_of, wait
from harness import expect, main


def replace_a_store(is_full):
    with Site(3, 2, disks={i: 200 for i in range(3)}) as s:
        w = s.write(1, 0.1)
        s.fill(5)
        victim = (leader(s) + 1) % 3
        if is_full:
            done = runaway_file(s, victim, 0.02)
            assert wait(lambda: "disk is full" in s.log(f"s{victim}"), 20)
        s.store(3)
        assert wait(lambda: slices_of(s, 3), 30), "the new store got nothing"
        time.sleep(5)
        removal = s.cli("remove-store", s.address(victim), timeout=45)
        expect(
            removal.returncode == 0,
            f"remove-store has not ended well in 45 s: {removal.stderr.strip().splitlines()[-1:]} | {headline(s)}",
        )
        if is_full:
            done.set()
        w.compare()


def store_is_full():
    replace_a_store(True)


def control():
    replace_a_store(False)


own_namespaces()
main(store_is_full, control)
