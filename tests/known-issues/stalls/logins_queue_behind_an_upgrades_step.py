"""After an upgrade, a pool's logins keep out the one that would finish a prepared transaction.

Cause: an index's function reads a table that the transaction holds, and each login in turn waits a second for that.

Should: the operator gets in within seconds.
"""

import contextlib
import subprocess
import threading
import time
from pathlib import Path

from harness import Cluster, expect, main
from pgwire import Lost

WRITTEN = Path(__file__).resolve().parents[2] / "last-release/held-lookup.tar.gz"


def run(clients):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        subprocess.run(["tar", "xf", WRITTEN, "-C", cluster.scratch], check=True)
        cluster.cli("restore", "--from", f"{cluster.scratch}/archive", check=True)

        def log_in():
            with contextlib.suppress(Lost):
                cluster.connect()

        for _ in range(clients):
            threading.Thread(target=log_in, daemon=True).start()
        time.sleep(2)
        began = time.monotonic()
        cluster.connect().ok("commit prepared 'reload'")
        waited = time.monotonic() - began
        expect(waited < 10, f"the operator waited {waited:.0f} s")


def beside_a_pool():
    run(20)


def control():
    run(0)


main(beside_a_pool, control)
