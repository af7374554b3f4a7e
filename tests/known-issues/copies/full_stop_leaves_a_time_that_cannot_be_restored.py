"""`restore --at` refuses a moment during a full stop, though the archive has every commit before it.

Cause: the backup starts a new folder when every node has restarted, and nothing covers the time between the two.

Should: the rows as they were at the stop.
"""

import time
from datetime import UTC, datetime

from _sites import SMALL, restored, start
from harness import Cluster, main, same


def run(is_stopped):
    with Cluster(nodes=1, flags=SMALL) as cluster:
        archive = cluster.scratch + "/archive"
        cluster.connect().ok("create table payments (id int); insert into payments values (1)")
        backup = start(cluster, "backup", "--follow", "--to", archive)
        try:
            if is_stopped:
                backup.terminate()
                assert backup.wait(60) == 0, "the backup failed"
                cluster.cli("down", check=True)
            time.sleep(1)
            moment = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
            time.sleep(1)
            if is_stopped:
                cluster.up()
                backup = start(cluster, "backup", "--follow", "--to", archive)
            cluster.connect().ok("insert into payments values (2)")
            backup.terminate()
            assert backup.wait(60) == 0, "the backup failed"
        finally:
            backup.kill()
        same(f"the payments at {moment}", restored(archive, "table payments", "--at", moment), [("1",)])


def full_stop():
    run(is_stopped=True)


def control():
    run(is_stopped=False)


main(full_stop, control)
