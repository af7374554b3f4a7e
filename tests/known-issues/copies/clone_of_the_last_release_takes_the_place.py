"""After an upgrade, a clone on copied files takes over the running original's place of backups: the original is
refused, and a restore gives the clone's rows.

The place has only a backup of `69d893fa` (EARLIER), and the clone lacks nothing of it. The original's stores answer
at their addresses throughout.
- rehearsed_upgrade: the clone is first started on the last release and then upgraded, as in a rehearsal of the
  upgrade.

Promise: K7; docs/backups.md: in such a place, a copy of files passes only "if no stores are found" at the
original's addresses.
CHANGELOG.md warns of it more broadly.

Cause (read): `is_copy` (backup/src/take.rs) looks only at `former-address`, which the last release did not write,
and only if the directories are newer than the series.

Should: the clone is refused, and the original can go on backing up.
"""

import shutil
import subprocess
import time

from _earlier import Upgraded
from _sites import SMALL, restored
from harness import expect, main


def check(runs_the_last_release=False):
    with Upgraded(nodes=1, flags=SMALL) as original:
        archive = original.scratch + "/archive"
        original.connect().ok("create table payments (memo text)")
        original.cli("backup", "--to", archive, check=True)
        original.cli("down", check=True)
        with Upgraded(nodes=1, flags=SMALL, offset=500) as clone:
            clone.cli("down", check=True)
            for store in "store0", "store1", "store2":
                shutil.rmtree(f"{clone.dir}/{store}")
                subprocess.run(["cp", "-a", "--sparse=always", f"{original.dir}/{store}", clone.dir], check=True)
            if runs_the_last_release:
                clone.up()
                time.sleep(2)
            original.upgrade()
            original.connect().ok("insert into payments values ('real money')")
            clone.upgrade()
            clone.connect().ok("insert into payments values ('a test')")
            print("the clone:", clone.cli("backup", "--to", archive).stderr.strip() or "backed up")
        done = original.cli("backup", "--to", archive)
        expect(done.returncode == 0, f"the original's backup ends with: {done.stderr.strip()}")
        found = restored(archive, "table payments")
        expect(isinstance(found, str) or found == [("real money",)], f"a restore gives {found}")


def rehearsed_upgrade():
    check(runs_the_last_release=True)


def control():
    check()


main(rehearsed_upgrade, control)
