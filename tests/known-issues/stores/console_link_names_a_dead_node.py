"""While the cluster is down, the link that `tidepool console` prints does not open, though a store runs and serves
the console.

What a user sees: the nodes are gone, and one store or all three still run. `tidepool console` exits with 0. Its
link names a dead node, and gets "connection refused",
or its host is the words HTTP-ADDRESS-OF-A-STORE. It works once a store's HTTP address is put in by hand.

Promise: O7. docs/operations.md: it "prints a link that needs no password, and so works even while the cluster is
down, as long as one store runs".

Cause (read): `Console::run` in crates/app/tidepool/src/operate.rs takes the first member of the last view, without
asking whether it answers. It knows no store's HTTP address.

Should: some link that it prints logs in.
"""

import http.client
import re
import time

from harness import Cluster, expect, main


def logs_in(cluster, address, path):
    if address not in [it["http"] for it in cluster.processes().values()]:
        return False
    try:
        connection = http.client.HTTPConnection(address, timeout=10)
        connection.request("GET", path)
        return bool(connection.getresponse().getheader("set-cookie"))
    except OSError:
        return False


def attempt(*dead):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        for name in dead:
            cluster.kill(name)
        time.sleep(3)
        printed = cluster.cli("console", check=True).stdout
        links = re.findall(r"https?://([^/\s]+)(/\S+)", printed)
        expect(any(logs_in(cluster, *link) for link in links), f"no one answers at {[address for address, _ in links]}")


def one_store_runs():
    attempt("store1", "store2", "node0", "node1")


def all_stores_run():
    attempt("node0", "node1")


def control():
    attempt()


main(one_store_runs, all_stores_run, control)
