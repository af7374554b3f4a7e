"""While the disk of the stores' leader is full or hangs, nothing is healed, added or removed.

If the disk of any other store fills up for good or stops answering, its share goes to the others within seconds. If
it is the
leader's, the cluster stays on two copies for as long as that lasts. A store that is added gets nothing, and
`remove-store` is
refused with a false reason ("store 3 has not reported yet that it is well"). The status does not say why.
Restarting the
leader ends it.

Promise: S7, S9 and S10 (docs/operations.md: "the others rebuild a dead one's share by themselves after 15 s", "It
takes
its share of logs and pages", "Remove a store, dead or alive").

Cause (read): only the leader plans, from its own lanes' surveys. `surveys_as_leader`
(crates/app/server/src/store/placing.rs)
steps down only if a lane's thread does not answer. A lane whose reserve is used up does answer, but drops all its
peers' frames
(`Replica::handle_frame`), so its survey has no reports. A page lane whose writer hangs answers too, and its survey
says that
the leader itself is well (`Replica::survey`).

Should: a leader that can't write makes way, or plans as any other would.
"""

import os
import subprocess
import time

from _site import Site, at_rest, headline, leader, own_namespaces, real_disk, runaway_file, slices_of, wait
from harness import expect, main


def full_disk(is_leader):
    with Site(3, 2, disks={i: 200 for i in range(3)}) as s:
        _w = s.write(3)
        s.fill(10)
        victim = (leader(s) + (not is_leader)) % 3
        done = runaway_file(s, victim, 0.0005)

        def is_out_of_space():
            return s.fill(2) or time.sleep(1) or "waits for space" in s.get(f"s{victim}", "/ready")[1]

        assert wait(is_out_of_space, 60, 1), "the reserve was not used up: " + s.log(f"s{victim}")[-600:]
        s.store(3)
        expect(wait(lambda: slices_of(s, 3), 40, 0.5), "a new store has got no slice in 40 s: " + headline(s))
        done.set()


def hung_disk(is_leader):
    s, victim = Site(4, 2), 0 if is_leader else 3
    path = real_disk(s, victim)
    # The logs have a disk of their own.
    os.makedirs(path + "/data/logs")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", path + "/data/logs"], check=True)
    s.mounts.insert(0, path + "/data/logs")
    with s:
        s.write(3)
        s.fill(5)
        assert (leader(s) == victim) == is_leader, "another store leads"
        subprocess.run(["fsfreeze", "-f", path], check=True)
        try:
            time.sleep(5)
            expect(wait(lambda: at_rest(s), 45, 0.5), "its pages were not rebuilt in 50 s: " + headline(s))
        finally:
            subprocess.run(["fsfreeze", "-u", path])


def leaders_disk_is_full():
    full_disk(True)


def leaders_page_disk_hangs():
    hung_disk(True)


def control():
    full_disk(False)
    hung_disk(False)


own_namespaces()
main(leaders_disk_is_full, leaders_page_disk_hangs, control)
