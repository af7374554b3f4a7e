"""The shipped alert TidepoolUnknownOutcomes stays quiet the first time that a node's clients are told 08007.

What a user sees: two stores stall while a client commits. It gets 08007, the outcome is unknown, and someone must
look. No alert comes.
The rule is `sum(increase(tidepool_engine_errors_total{sqlstate="08007"}[15m])) > 0`, and Prometheus first sees that
series with its final value, so
its increase is 0. Only a later scrape with more such errors, in the same run of that node, would fire.

Promise: docs/operations.md, "Alerts" (TidepoolUnknownOutcomes: "Some commits ended in SQLSTATE 08007"); O3.

Cause (read): `Tally::errors` in crates/app/server/src/node/tally.rs has no entry for a code until its first error,
so `/metrics` never shows it at 0.

Should: scrapes from before and after show the series rise. Or the rule is another one, which this script then does
not judge.
"""

import http.client
import time

from harness import Cluster, expect, main
from pgwire import Lost, SqlError

SERIES = 'tidepool_engine_errors_total{sqlstate="08007"}'


def scrape(cluster):
    connection = http.client.HTTPConnection(cluster.processes()["node0"]["http"], timeout=10)
    connection.request("GET", "/metrics")
    return [
        float(line.split()[1])
        for line in connection.getresponse().read().decode().splitlines()
        if line.startswith(SERIES)
    ]


def lose_an_outcome(cluster):
    deadline = time.time() + 60
    while time.time() < deadline:
        try:
            c = cluster.connect()
            c.ok("insert into payments values (0)")
            c.ok("begin; insert into payments values (1)")
        except (Lost, SqlError):
            time.sleep(0.2)
            continue
        for name in "store0", "store1":
            cluster.pause(name)
        time.sleep(0.05)
        try:
            told = c.query("commit")[-1].state
        except Lost as error:
            told = str(error)
        for name in "store0", "store1":
            cluster.resume(name)
        if "08007" in str(told):
            return
    raise RuntimeError("no commit got 08007")


def attempt(incidents):
    with open("deploy/alerts.yml") as f:
        if f"expr: sum(increase({SERIES}[15m])) > 0\n" not in f.read():
            return
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        cluster.connect().ok("create table payments (id int)")
        samples = scrape(cluster)
        for _ in range(incidents):
            lose_an_outcome(cluster)
            samples += scrape(cluster)
            time.sleep(3)
            samples += scrape(cluster)
        expect(
            samples and samples[-1] > samples[0],
            f"a client got 08007, but all the samples of {SERIES}, from before and after, are {samples}",
        )


def first_time():
    attempt(1)


def control():
    attempt(2)


main(first_time, control)
