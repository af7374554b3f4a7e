"""`restore --at` takes a time that the clock showed twice, and restores the mistake that it was to undo.

What a user sees: the clock of the backup's machine shows 09:30:00. Three seconds later someone deletes all
accounts. The clock, which was
fast, is then set back to before 09:30, and a new reading of all rows (`--every`) ends before it shows 09:30:00
again.
`restore --at 09:30:00` exits with 0, prints a time just before 09:30:00, and gives the state from after the DELETE.
Without the new reading, the same restore is refused: "the clock ... was set back, and showed ... twice".

Promise: K3 (`--at` gives nothing later; at an ambiguous time it refuses). docs/backups.md: "So is a time that the
clock skipped or showed twice."

Cause (read; the control shows that the reading decides): `aim` in crates/app/tools/backup/src/moments.rs looks
through a reading's
segments only if the time lies between that reading's first time and the next one's. That takes the times to rise.
After the
step, the next reading's first time is earlier than the wanted one, so the segments with the first showing are never
looked at.

Should: refuse the time, or give the state from before the DELETE.

Needs libfaketime.
"""

import datetime
import glob
import os
import subprocess
import time

from _sites import SMALL, restored
from harness import TIDEPOOL, Cluster, expect, main

STEP = 20


def attempt(every):
    with Cluster(nodes=1, flags=SMALL) as first:
        archive, clock, c = first.scratch + "/archive", first.scratch + "/clock", first.connect()

        def set_clock(seconds):
            with open(clock + ".new", "w") as f:
                f.write(f"{seconds:+d}\n")
            os.rename(clock + ".new", clock)

        c.ok("create table accounts (id int primary key); insert into accounts select generate_series(1, 100)")
        set_clock(STEP)
        env = dict(
            os.environ,
            LD_PRELOAD=glob.glob("/usr/lib/**/faketime/libfaketimeMT.so.1")[0],
            FAKETIME_TIMESTAMP_FILE=clock,
            FAKETIME_NO_CACHE="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
        )
        backup = subprocess.Popen(
            [TIDEPOOL, "backup", "--dir", first.dir, "--to", archive, "--follow", "--every", every],
            env=env,
            stdout=subprocess.PIPE,
            text=True,
        )
        try:
            assert backup.stdout.readline(), "the backup ended"
            time.sleep(3)
            wanted = time.time() + STEP  # by the backup's clock
            time.sleep(3)
            c.ok("delete from accounts")
            time.sleep(2)
            set_clock(0)
            time.sleep(wanted + 3 - time.time())
            backup.terminate()
            assert backup.wait(30) == 0, "the backup failed"
        finally:
            backup.kill()
        at = datetime.datetime.fromtimestamp(wanted, datetime.UTC).isoformat()
        got = restored(archive, "select count(*) from accounts", "--at", at)
        print(got)
        expect(
            isinstance(got, str) or got == [("100",)],
            f"restore --at {at}, 3 s before the DELETE, succeeded and gave {got} of 100 accounts",
        )


def reading_after_the_step():
    attempt("15s")


def control():
    attempt("24h")


main(reading_after_the_step, control)
