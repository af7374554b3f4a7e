"""A clone that has run on the last release, and is moved in its upgrade's stop, takes the original's place of backups.

It takes a place with no backup from after the copy. EARLIER names a build of the last release (69d893fa).

Cause: that release noted no former address, so nothing on the clone's disks tells it from a cluster that has moved
(journal/bugs/stores-moved-in-an-upgrade-lost-their-place.md).

Should: the clone is refused the place.
"""

import os
import shutil
import subprocess
import time

from _site import Site, wait
from harness import TIDEPOOL, expect, main

CLONE = [10, 11, 12]


def start_clone(site: Site, program: str) -> None:
    for store in CLONE:
        site.store(store, listed=CLONE, program=program)
    site.node(1, listed=CLONE, program=program)
    assert wait(lambda: site.ready("n1"), 30)


def copy(source: str, target: str) -> None:
    os.makedirs(os.path.dirname(target), exist_ok=True)
    subprocess.run(["cp", "-a", source, target], check=True)


def is_refused(is_moved: bool) -> None:
    with Site(program=os.environ["EARLIER"], nodes=1) as site:
        place = site.root + "/place"
        assert not site.cli("backup", "--to", place).returncode
        site.stop("n0")
        site.stop("s0", "s1", "s2")
        time.sleep(1)
        for original, store in enumerate(CLONE):
            copy(site.dir(original), site.dir(store))
        start_clone(site, os.environ["EARLIER"])
        time.sleep(3)
        site.stop("n1")
        site.stop(*(f"s{store}" for store in CLONE))
        time.sleep(1)
        for directory in map(site.dir, CLONE if is_moved else []):
            os.rename(directory, directory + ".old")
            copy(directory + ".old", directory)
            shutil.rmtree(directory + ".old")
        start_clone(site, TIDEPOOL)
        done = site.cli("backup", "--to", place, listed=CLONE, program=TIDEPOOL)
        expect("runs on copies" in done.stderr, f"the clone's backup says: {done.stdout}{done.stderr}")


def moved_in_its_upgrade() -> None:
    is_refused(is_moved=True)


def control() -> None:
    is_refused(is_moved=False)


main(moved_in_its_upgrade, control)
