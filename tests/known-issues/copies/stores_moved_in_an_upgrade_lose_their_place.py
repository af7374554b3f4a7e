"""Stores that move to other disks in the upgrade's stop are refused their place of backups. Nothing is lost.

EARLIER names a build of the last release (69d893fa).

Cause: that release noted no former address, so nothing on the disks tells them from a clone's
(journal/bugs/stores-moved-in-an-upgrade-lost-their-place.md).

Should: the cluster keeps its place, as after a move in any other stop.
"""

import os
import shutil
import subprocess
import time

from _site import Site, wait
from harness import TIDEPOOL, expect, main


def keeps_its_place(program: str) -> None:
    with Site(program=program, nodes=1) as site:
        place = site.root + "/place"
        assert not site.cli("backup", "--to", place).returncode
        site.stop("n0")
        site.stop("s0", "s1", "s2")
        time.sleep(1)
        for directory in map(site.dir, range(3)):
            os.rename(directory, directory + ".old")
            subprocess.run(["cp", "-a", directory + ".old", directory], check=True)
            shutil.rmtree(directory + ".old")
        site.program = TIDEPOOL
        for store in range(3):
            site.store(store)
        site.node(0)
        assert wait(lambda: site.ready("n0"), 30)
        done = site.cli("backup", "--to", place)
        assert not site.cli("backup", "--to", site.root + "/new").returncode
        expect(not done.returncode, done.stderr)


def in_the_upgrade() -> None:
    keeps_its_place(os.environ["EARLIER"])


def control() -> None:
    keeps_its_place(TIDEPOOL)


main(in_the_upgrade, control)
