"""After all nodes have restarted, a row's next holder can read an earlier time than its last, if their clocks differ.

It needs a restart that takes less time than the clocks differ by.

Cause: nodes tell each other of the latest time, but it is in no log (journal/bugs/clock-goes-back-under-a-lock.md).

Should: the times rise with the postings.
"""

import glob
import os
import subprocess
import time

from harness import PASSWORD, Cluster, main, same
from pgwire import Lost, SqlError

POST = "update account set n = n + 1; insert into entry select n, clock_timestamp() from account"


def start_ahead(cluster):
    cluster.kill("node1")
    environment = dict(
        os.environ,
        LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        FAKETIME="+4.8",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_DISABLE_SHM="1",
        TIDEPOOL_PASSWORD=PASSWORD,
    )
    return subprocess.Popen(cluster.processes()["node1"]["argv"], env=environment, stderr=subprocess.DEVNULL)


def connect_when_serving(cluster, node):
    for _ in range(300):
        try:
            client = cluster.connect(node)
            client.ok("select")
        except (Lost, SqlError):
            time.sleep(0.1)
        else:
            return client
    raise TimeoutError("the node does not serve")


def run(restarts_all):
    with Cluster(nodes=2, flags=["--threads", 1], cache_mib=64) as cluster:
        ahead = start_ahead(cluster)
        try:
            client = connect_when_serving(cluster, 1)
            client.ok("create table account as select 0 n; create table entry (n int, at timestamptz)")
            client.ok(POST)
        finally:
            ahead.kill()
            ahead.wait()
        if restarts_all:
            cluster.kill("node0")
            cluster.up()
        client = connect_when_serving(cluster, 0)
        client.ok(POST)
        same("the postings by their times", client.ok("select n from entry order by at"), [("1",), ("2",)])


def full_restart():
    run(True)


def control():
    run(False)


main(full_restart, control)
