"""After a node falls silent and the site then loses power, the backup refuses its own place for good (known bug
K52).

It says that the place has commits which this cluster lacks, and exits, each time that it is started. The cluster
lacks nothing.
Until an operator chooses another place, no commit is archived.

Promise: after a full stop the backup starts a new folder (K6); only other clusters and diverged copies are refused
(K7).

Cause (read): the note of a segment goes to the silent node, so `Notes::write` (tools/backup/src/history.rs) gives
up after 3 s, and the
segment is stored with a note that is only owed. If the backup dies before the next note, no cluster ever has that
one,
and `check_history` (take.rs) fails.

It is a race: the window is some tens of milliseconds, right after that segment. The script aims at it, and tries up
to ten times.

Should: the backup starts a new folder in the place.
"""

import contextlib
import os
import random
import threading
import time

from _sites import SMALL, lose, start
from harness import Cluster, expect, main
from pgwire import Lost


def attempt(pauses):
    """Whether the backup was refused."""
    with Cluster(nodes=3, flags=SMALL) as first:
        archive, teller = first.scratch + "/archive", first.connect()
        teller.ok("create table payments (id serial)")

        def pay():
            with contextlib.suppress(Lost):
                while True:
                    teller.query("insert into payments default values")
                    time.sleep(0.02)

        threading.Thread(target=pay, daemon=True).start()
        backup = start(first, "backup", "--follow", "--to", archive)
        try:
            log = f"{archive}/{os.listdir(archive)[0]}/log"
            time.sleep(1 + random.random())
            if pauses:
                first.pause("node2")
            for _ in range(3):  # Until a segment is late.
                following, began = f"{log}/{sum(name.isdigit() for name in os.listdir(log)):010}", time.time()
                while not os.path.exists(following) and time.time() < began + 20:
                    pass
                if time.time() > began + 2:
                    break
        finally:
            backup.kill()
        lose(first)
        first.up()
        done = first.cli("backup", "--dir", first.dir, "--to", archive)
        return not expect(done.returncode == 0, f"the backup of the same cluster ends with: {done.stderr.strip()}")


def power_cut_after_a_silent_node():
    any(attempt(True) for _ in range(10))


def control():
    any(attempt(False) for _ in range(2))


main(power_cut_after_a_silent_node, control)
