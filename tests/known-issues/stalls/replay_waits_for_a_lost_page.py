"""A page is damaged on all three stores while a node has it cached, and takes one more commit. After that node's death
no table is served any more.

Cause: the commit is only in a log, and `Replay::finish` (crates/compute/node/src/recovery/replay.rs) waits for every
install. A fix needs another place than the logs for writes whose page can't be had.

Should: only the statements fail that need the page.
"""

import os
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from _site import wait
from harness import Cluster, expect, main
from pgwire import Lost, SqlError

os.environ["TIDEPOOL_TOLERATED_SILENCE_MS"] = "1500"
MARK = os.urandom(200)


def copies(cluster: Cluster) -> list[Path]:
    stores = [Path(process["dir"]) for name, process in cluster.processes().items() if name.startswith("store")]
    return [path for store in stores for path in store.rglob("*") if path.is_file() and MARK in path.read_bytes()]


def damage(cluster: Cluster) -> None:
    paths = copies(cluster)
    assert len(paths) >= 3
    for path in paths:
        with path.open("r+b") as file:
            data, at = file.read(), -1
            while (at := data.find(MARK, at + 1)) >= 0:
                file.seek(at)
                file.write(b"damage")


def serves_another_table(cluster: Cluster) -> bool:
    with suppress(Lost, SqlError):
        return bool(cluster.connect(timeout=5).ok("table other"))
    return False


def run(is_damaged: bool) -> None:
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        cluster.connect().ok(
            f"""create table other (id int); insert into other values (1);
            create table slips (id int primary key, scan bytea); insert into slips values (1, '\\x{MARK.hex()}')"""
        )
        cluster.cli("down", check=True)
        cluster.up()
        client = cluster.connect()
        client.ok("table slips")
        time.sleep(2)
        if is_damaged:
            damage(cluster)
        client.ok("insert into slips values (2)")
        cluster.kill("node0")
        with suppress(subprocess.TimeoutExpired):
            cluster.up(check=False, timeout=10)
        expect(wait(lambda: serves_another_table(cluster), 30), "no table is served, 30 s after the node's restart")


def damaged() -> None:
    run(is_damaged=True)


def control() -> None:
    run(is_damaged=False)


main(damaged, control)
