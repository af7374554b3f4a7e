"""After a standby site restarts, its status no longer says that it is a standby or how far behind, until `tidepool
standby` runs again.

If that can't start, as when the archive's volume did not come back, the site falls behind without limit. The status
says "UP" and "No backup has reported since the stores started", as for a primary.
`standby_lag` is null and `tidepool_standby_timestamp_seconds` is 0, so TidepoolStandbyBehind can't fire.
TidepoolBackupBehind does instead, whose advice is to look at a backup that this site does not have.

Promise: backups.md, "`tidepool status` there shows the lag"; operations.md, TidepoolStandbyBehind: "The standby
lacks more than the last minute."

Cause (read): `Milestone::Standby` is only in the stores' memory, and only the follower sets it
(crates/app/tools/backup/src/standby.rs). The cluster itself has its position.

Should: show that it is a standby, and its lag.
"""

import subprocess
import time

from harness import TIDEPOOL, Cluster, expect, main


def scenario(restart):
    small = dict(nodes=1, flags=["--threads", 1])
    with Cluster(**small) as first, Cluster(**small, offset=50) as second:
        place, started = first.scratch + "/archive", []

        def start(word, *args):
            started.append(subprocess.Popen([TIDEPOOL, *args], stdout=subprocess.PIPE, text=True))
            assert word in started[-1].stdout.readline()

        try:
            start("complete", "backup", "--dir", first.dir, "--to", place, "--follow")
            start("serves", "standby", "--dir", second.dir, "--from", place)
        finally:
            for process in started:
                process.kill(), process.wait()
        if restart:
            second.cli("down", check=True), second.up()
        time.sleep(2)
        assert second.connect().one("select pg_is_in_recovery()") == "t"
        said = second.cli("status").stdout
        print(said)
        expect("standby" in said.lower(), "the status of a standby that follows nothing does not say that it is one")


def after_a_restart():
    scenario(True)


def control():
    scenario(False)


main(after_a_restart, control)
