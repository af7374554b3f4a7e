"""Behind the shipped deploy/haproxy.cfg, a demoted node's open transactions are cut off after 5 s.

What a user sees: one node of three is slow, and is demoted. A transaction that was open on it, such as a month-end
batch, loses its connection 5 s
later and is rolled back. One that is connected to the same node directly commits.

Promise: F10 (a demoted node's open transactions finish). docs/operations.md, "Slow nodes": "Its open transactions
go on"; "Deploy", step 5.

Cause (read): a demoted node's `/ready` says 503, and the file has `fall 5 ... on-marked-down shutdown-sessions`,
which is meant for nodes that are paused or cut off.

Should: the transaction commits through HAProxy too.

Needs haproxy. Only the addresses in the shipped file are changed.
"""

import os
import shutil
import signal
import subprocess
import threading
import time

from _sites import within
from harness import PASSWORD, PORT, Cluster, expect, main
from pgwire import Conn, Lost


def attempt(uses_proxy):
    with Cluster(nodes=3, flags=["--threads", 1]) as cluster:
        front, path, processes = f"127.0.0.1:{PORT + 600}", cluster.scratch + "/haproxy.cfg", cluster.processes()
        with open("deploy/haproxy.cfg") as f:
            config = f.read().replace("0.0.0.0:5432", front)
        for i, name in enumerate("abc"):
            config = config.replace(
                f"node-{name}.example.com:5432 port 7380",
                f"{cluster.endpoint(i)} port {processes[f'node{i}']['http'].split(':')[1]}",
            )
        assert front in config and "example.com" not in config, "the addresses in haproxy.cfg have changed"
        with open(path, "w") as f:
            f.write(config)
        proxy, done = (
            subprocess.Popen(
                [shutil.which("haproxy", path=os.environ["PATH"] + ":/usr/sbin"), "-db", "-q", "-f", path]
            ),
            threading.Event(),
        )

        def starve():
            while not done.wait(0.004):
                os.kill(processes["node2"]["pid"], signal.SIGSTOP)
                time.sleep(0.06)
                os.kill(processes["node2"]["pid"], signal.SIGCONT)

        starving = threading.Thread(target=starve, daemon=True)
        try:
            time.sleep(2)
            cluster.connect().ok("create table payments (id int)")
            batches = [
                Conn(front if uses_proxy else cluster.endpoint(i % 3), "tidepool", PASSWORD, "tidepool")
                for i in range(6)
            ]
            for c in batches:
                c.ok("begin; insert into payments values (1)")
            starving.start()
            assert within(60, lambda: "node2 is slow" in cluster.cli("status").stdout), "the node was not demoted"
            time.sleep(8)
            assert not any("evict" in cluster.log(f"store{i}") for i in range(3)), "a node was evicted"
            for c in batches:
                try:
                    c.ok("commit")
                except Lost as error:
                    expect(False, f"an open transaction did not outlive the demotion: {error}")
        finally:
            done.set()
            if starving.is_alive():
                starving.join()
            proxy.kill()
            proxy.wait()


def through_haproxy():
    attempt(True)


def control():
    attempt(False)


main(through_haproxy, control)
