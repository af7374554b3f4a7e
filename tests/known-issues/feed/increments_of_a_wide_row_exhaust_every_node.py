"""With a slot, increments of one wide row make the capturing node take memory without bound. When it is killed for
that, the next node does
the same.

A table has one row with a picture of 1 MB and a counter. Sixteen clients run the prepared statement `UPDATE
pictures SET views = views + 1` 24,000 times, which takes
some seconds and about a megabyte of log. The nodes have `--memory-mib 1024`. The script stands in for the kernel:
it kills a node that passes
2.5 GiB. The first goes within 25 s. The others follow, in one run within 4 s, and in others after a recovery of up
to a minute. The commits are safe.

Breaks N6 (a node needs its cache and about 256 MiB, plus statements), and C3 (a slot never holds up commits; at
worst it is lost).

Cause (read, and the memory was measured): each increment is written to the stream with the whole resulting row.
`Capture::take_window`
(crates/sql/feed/src/capture/window.rs) bounds a window by its writes (262,144) and by the old rows that it reads
(64 MiB), and a hot key is read
once. Nothing bounds what the window produces. `Output::chunks` keeps it all, and `Capture::step` looks at
`unstored_bytes` only between windows.
A long window makes the next one longer. Since `through` has not moved, every later capture starts with the same
commits, or more.

Should: the capture stores as it goes, or ends the slots. No node goes far past its limit. The script needs 3 GB of
memory.
It depends on timing: a case stops at 4.5 GB of disk, which may come before the memory has grown. In the last run
two of the three cases showed it. One that passes proves little.
"""

import glob
import os
import subprocess
import threading
import time

from harness import Cluster, expect, main
from pgwire import Lost, msg

LIMIT_MIB, KILL_MIB, MOST_DISK_MIB = 1024, 2560, 4500
os.environ["TIDEPOOL_MEMORY_MIB"] = str(LIMIT_MIB)
NODES = "node0", "node1", "node2"


def resident_mib(pid):
    try:
        return next((int(line.split()[1]) >> 10 for line in open(f"/proc/{pid}/status") if line.startswith("VmRSS")), 0)
    except OSError:
        return 0


def disk_mib(cluster):
    return int(subprocess.run(["du", "-sm", cluster.dir], capture_output=True, text=True).stdout.split()[0])


def watch(cluster, seconds, enough):
    """Returns the nodes that it had to kill, and the most memory that any had."""
    killed, began, looked, most = [], time.time(), 0, 0
    while time.time() < began + seconds and len(killed) < enough:
        for name, process in cluster.processes().items():
            used = resident_mib(process["pid"]) if name in NODES and cluster.alive(name) else 0
            most = max(most, used)
            if used > KILL_MIB:
                cluster.kill(name)
                killed.append(name)
                print(f"after {time.time() - began:.0f} s {name} has {used} MiB, and is killed", flush=True)
        if time.time() > looked + 1:
            looked = time.time()
            if disk_mib(cluster) > MOST_DISK_MIB:
                break
        time.sleep(0.05)
    return killed, most


def idle_node(cluster):
    """One that does not capture, if that can be told. The clients are faster there."""

    def threads(name):
        return [
            open(path).read().strip() for path in glob.glob(f"/proc/{cluster.processes()[name]['pid']}/task/*/comm")
        ]

    return next(i for i, name in enumerate(NODES) if "capture" not in threads(name))


def hammer(cluster, node, statement, rounds=150):
    try:
        c = cluster.connect(node, timeout=40)
        c.send(msg(b"P", b"once\0" + statement.encode() + b"\0\0\0"))
        for _ in range(rounds):
            c.send((msg(b"B", b"\0once\0" + b"\0" * 6) + msg(b"E", b"\0" * 5) + msg(b"S")) * 10)
            for _ in range(10):
                c.collect()
    except Lost:
        pass


def run(statement="UPDATE pictures SET views = views + 1 WHERE id = 1", plugin="pgoutput", deaths=1):
    with Cluster(cache_mib=128) as cluster:
        c = cluster.connect()
        c.ok(
            "CREATE TABLE pictures (id int PRIMARY KEY, views int, seen timestamptz, body bytea); "
            "CREATE PUBLICATION p FOR TABLE pictures"
        )
        c.ok("COPY pictures (id, views, body) FROM STDIN", [f"1\t0\t\\\\x{os.urandom(1 << 20).hex()}\n".encode()])
        c.ok("INSERT INTO pictures VALUES (2, 0, NULL, repeat('x', 4000000)::bytea)")
        if plugin:
            c.ok(f"SELECT pg_create_logical_replication_slot('s', '{plugin}')")
        node = idle_node(cluster)
        # This only saves disk: the capture is busy with a row that compresses, and so does not first store a gigabyte
        # of the other.
        hammer(cluster, node, statement.replace("id = 1", "id = 2"), 600)
        time.sleep(0.2)
        for _ in range(16):
            threading.Thread(target=hammer, args=(cluster, node, statement), daemon=True).start()
        killed, most = watch(cluster, 20 if not plugin else 45 * deaths, deaths)
        expect(most < 1.25 * LIMIT_MIB, f"a node took {most} MiB, with --memory-mib {LIMIT_MIB}. Killed: {killed}")


def counter():
    run()


def node_after_node():
    run(deaths=3)


def counter_and_time():
    run("UPDATE pictures SET views = views + 1, seen = now() WHERE id = 1", "test_decoding")


def control():
    run(plugin=None)


main(counter, node_after_node, counter_and_time, control)
