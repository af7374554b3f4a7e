"""A page is damaged on all three stores while a node has it cached, and takes commits up to that node's death.
The other nodes then serve no table, until they have all been restarted.

Cause: the commits above the watermark are installed before anyone opens, since a cached page may lack them
(crates/compute/node/src/recovery/replay.rs). A fix must find out that no cached page has the keys of one that waits.

Should: only the statements fail that need the page.
"""

import os
import signal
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
        return bool(cluster.connect(0, timeout=5).ok("table other"))
    return False


def run(is_damaged: bool) -> None:
    with Cluster(nodes=2, flags=["--threads", 1, "--placement", "pages"]) as cluster:
        cluster.connect().ok(
            f"""create table other (id int); insert into other values (1);
            create table slips (id int primary key, scan bytea); insert into slips values (1, '\\x{MARK.hex()}')"""
        )
        cluster.cli("down", check=True)
        cluster.up()
        cluster.connect(0).ok("insert into other values (2)")
        client = cluster.connect(1)
        client.ok("insert into slips values (2)")
        if is_damaged:
            damage(cluster)
        pid = cluster.processes()["node1"]["pid"]
        client.ok("insert into slips values (3)")
        os.kill(pid, signal.SIGKILL)
        expect(wait(lambda: serves_another_table(cluster), 30), "no table is served, 30 s after the node's death")


def damaged() -> None:
    run(is_damaged=True)


def control() -> None:
    run(is_damaged=False)


main(damaged, control)
