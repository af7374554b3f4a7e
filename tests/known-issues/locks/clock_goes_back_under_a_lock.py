"""`clock_timestamp()` under a row's lock goes backwards from one holder to the next, if the machines' clocks differ
by more than a commit takes.

What a user sees: postings lock their account, and then record `clock_timestamp()`. One node's clock is 20 ms
behind. A posting through it gets an earlier time than the one that had
the account before, so `ORDER BY at` shows the balances out of order, and "the latest" is not the latest. `control`
has equal clocks. It needs libfaketime.

Promise: T11. guarantees.md: "times that `clock_timestamp()` gives ... under a row's lock come in the order of its
holders". No document asks for equal clocks; only their rates are assumed, and only for leases.

Cause (read): `clock::now` (crates/sql/session/src/clock.rs) is the machine's own time. Nothing carries a time from
a holder to the next.

Should: the times rise with the holders.
"""

import glob
import os
import subprocess
import time

from harness import Cluster, main, same
from pgwire import Lost, SqlError


def run(offset):
    with Cluster(nodes=2, cache_mib=64) as cluster:
        (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        cluster.kill("node1")
        clock = dict(LD_PRELOAD=library, FAKETIME=offset, FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_DISABLE_SHM="1")
        node = subprocess.Popen(
            cluster.processes()["node1"]["argv"],
            env=dict(os.environ, **clock),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            for _ in range(150):
                try:
                    cluster.connect(1).ok(
                        "create table account (id int primary key, n int); insert into account values (1, 0); "
                        "create table entry (n int, at timestamptz)"
                    )
                    break
                except (Lost, SqlError):
                    time.sleep(0.2)
            for c in [cluster.connect(0), cluster.connect(1)] * 50:
                c.ok("begin; select from account for update")
                c.ok("update account set n = n + 1; insert into entry select n, clock_timestamp() from account; commit")
            same(
                "postings with an earlier time than the one before",
                c.one(
                    "select count(*) from (select at < lag(at) over (order by n) as is_back from entry) e where is_back"
                ),
                "0",
            )
        finally:
            node.kill()
            node.wait()


def clock_behind():
    run("-0.02")


def control():
    run("+0")


main(clock_behind, control)
