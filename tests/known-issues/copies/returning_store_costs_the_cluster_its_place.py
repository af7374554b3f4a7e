"""A cluster that was never copied or moved is refused its own place of backups for good, once a store that missed
the last backup is back.

- upgrade: in the full stop of an upgrade, the store that is started first goes down before the others start. They
  serve, and a backup is taken. Then it returns.
  EARLIER names `69d893fa`.
- slow_clock: a store is replaced by an empty one on a machine whose clock is earlier than the cluster's first start
  on this release. The clock is put right,
  and the stores are restarted in turn. Needs libfaketime.

Promise: K1, K7; docs/backups.md: "Stores can move, and the cluster keeps its place. Move or replace them one at a
time while it serves."

Cause (read): a store without a lineage begins its own when it asks itself in `inherit_lineage`
(server/src/store/fingerprint.rs). `Lineage::settle` lets the oldest replace
all others, and keeps no trace of those. So the lineage that the last backup recorded dies out, and
`Fingerprint::are_copies` holds.

Should: the backup succeeds.
"""

import glob
import os
import shutil
import time

import _by_hand
from _by_hand import sites
from harness import TIDEPOOL, expect, main


def back_up(site):
    site.connect().ok("create table payments (id int)")
    done = site.cli("backup", "--to", site.scratch + "/archive")
    expect(done.returncode == 0, f"the backup ends with: {done.stdout.strip()}")


def upgrade(goes_down=True):
    with sites("bank") as (site,):
        _by_hand.TIDEPOOL = os.environ["EARLIER"]
        try:
            site.start(nodes=1)
        finally:
            _by_hand.TIDEPOOL = TIDEPOOL
        site.stop("node0", "store0")
        time.sleep(2)
        site.stop(*site.servers())
        site.store(0)
        time.sleep(2)
        if goes_down:
            site.kill("store0")
        began = time.time()
        site.store(1), site.store(2), site.node(0)
        site.wait("node0")
        site.cli("backup", "--to", site.scratch + "/archive", check=True)
        if goes_down:
            site.store(0)
        site.wait(*site.servers())
        time.sleep(time.time() - began + 2)  # The others ask it again, at doubling intervals.
        back_up(site)


def slow_clock(offset="-1h"):
    with sites("bank") as (site,):
        site.start(nodes=1)
        site.cli("backup", "--to", site.scratch + "/archive", check=True)
        site.stop("store0")
        shutil.rmtree(site.dir(0))
        clock = dict(
            LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            FAKETIME=offset,
            DONT_FAKE_MONOTONIC="1",
            NO_FAKE_STAT="1",
        )
        os.environ.update(clock)
        site.store(0)
        for name in clock:
            del os.environ[name]
        for n in range(3):
            site.wait(*site.servers())
            time.sleep(2)
            site.stop(f"store{n}")
            site.store(n)
        site.wait(*site.servers())
        back_up(site)


def control():
    upgrade(False), slow_clock("+1h")


main(upgrade, slow_clock, control)
