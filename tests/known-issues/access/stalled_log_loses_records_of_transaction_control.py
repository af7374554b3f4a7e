"""While a node's log is stalled, a role with 4 MiB of records waiting runs a COMMIT that is never recorded.

Cause: transaction control goes on after waiting 10 s for the log, and the node holds only so much for each role.

Should: the record is there once the log is read again.
"""

import subprocess
import threading

from _sites import SMALL, within
from harness import Cluster, expect, main
from pgwire import Lost, SqlError


def takes_logins(cluster):
    try:
        return cluster.connect().ok("select 1")
    except (Lost, SqlError):
        return False


def run(padding_bytes):
    with Cluster(nodes=1, flags=SMALL) as cluster:
        cluster.connect().ok("alter database tidepool set pgaudit.log = 'all'")
        cluster.kill("node0")
        node = subprocess.Popen(cluster.processes()["node0"]["argv"], stderr=subprocess.PIPE)
        lines, may_read = [], threading.Event()

        def keep_reading():
            for line in node.stderr:
                lines.append(line[:400].decode(errors="replace"))
                may_read.wait()

        may_read.set()
        threading.Thread(target=keep_reading, daemon=True).start()
        try:
            assert within(30, lambda: takes_logins(cluster))
            clients = [cluster.connect() for _ in range(12)]
            for client in clients:
                client.ok("begin")
            may_read.clear()
            for client in clients:
                client.start(f"commit /* {'x' * padding_bytes} */ work")
            committed = sum(client.collect()[-1].tag == "COMMIT" for client in clients)
            may_read.set()
            clients[0].ok("select 'the end'")
            assert within(30, lambda: any("the end" in line for line in lines))
            recorded = sum("AUDIT" in line and "commit /*" in line for line in lines)
            expect(recorded >= committed, f"{committed} commits have {recorded} records")
        finally:
            node.kill()
            node.wait()


def long_records():
    run(1_000_000)


def control():
    run(100_000)


main(long_records, control)
