"""A store that comes back on a disk too small for its share keeps its seats, so its slices stay on two copies for
good.

One of four stores loses its volume, and restarts at once on an empty directory with little room, as on the root
file system.
It fills that, never catches up, and serves nothing. Had it stayed down, the others would have rebuilt its pages
after 15 s.
They have the room, but never do. The status says "waits for space on its disk". `remove-store`, or killing it, ends
this.

Promise: S7, "With four stores or more, the others rebuild a dead one's share by themselves", and
crates/storage/store/README.md:
a store that is 90% full "gives its seats away".

Cause (read): crates/storage/store/src/planner/moves.rs. `vacate` takes only silence for death, and this store sends
heartbeats.
`shed` moves only slices that are `is_at_rest`, which needs the full store itself to serve them.

If its reserve happens to run out too, it falls silent and is healed. So this showed in 6 of 7 runs with 26 to 56
MiB.

Should: its seats go to the stores that have room.
"""

import time

from _site import Site, at_rest, headline, leader, own_namespaces, wait
from harness import expect, main


def loses_its_disk(room_mib):
    with Site(4, 1) as s:
        w = s.write(2, 0.01)
        s.fill(120)
        time.sleep(3)
        victim = max(
            (i for i in range(4) if i != leader(s)), key=lambda i: s.metric(f"s{i}", 'store_live_bytes{lane="pages"}')
        )
        s.kill(f"s{victim}")
        s.wipe(victim)
        s.mount(victim, room_mib)
        s.store(victim)
        time.sleep(2)
        expect(wait(lambda: at_rest(s), 50, 1), "after 50 s: " + headline(s))
        w.compare()


def new_disk_is_too_small():
    loses_its_disk(40)


def a_little_larger():
    loses_its_disk(48)


def control():
    loses_its_disk(400)


own_namespaces()
main(new_disk_is_too_small, a_little_larger, control)
