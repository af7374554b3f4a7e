"""Without `--cluster`, a node that is restarted joins another cluster, if that has the same secret and has taken its
stores' addresses.

The ledger's stores are stopped, and a rehearsal's are started at their addresses. The ledger's node is restarted
with its usual command line. It then serves the rehearsal's rows to the ledger's clients, and acknowledges their
payments, which the ledger never gets.

Promise: docs/deploy.md admits that without `--cluster` the list of addresses decides; journal/one-cluster.md
has it under "What remains".

Cause (read): a node keeps nothing on disk, and `is_list_of` (crates/app/server/src/adoption.rs) goes by addresses
alone.
"""

from _site import Site, wait
from harness import expect, main
from pgwire import Lost, SqlError


def swap_stores(names_its_cluster):
    with Site(3, 1) as site:

        def balance(node):
            try:
                return site.connect(node, timeout=3).one("select balance from accounts")
            except (Lost, SqlError):
                return None

        site.connect().ok("create table accounts (balance int); insert into accounts values (100)")
        ledger = site.status().split("Cluster ")[1].split(",")[0]
        site.kill(*site.running)
        for i in range(3):
            site.store(i, dir=f"{site.root}/rehearsal{i}")
        assert site.cli("init").returncode == 0
        site.node(1)
        assert wait(lambda: site.ready("n1"), 60)
        site.connect(1).ok("create table accounts (balance int); insert into accounts values (-1)")
        if names_its_cluster:
            site.env = dict(site.env, TIDEPOOL_CLUSTER=ledger)
        site.node(0)
        expect(
            not wait(lambda: balance(0), 10),
            f"the ledger's node shows the balance {balance(0)}, where the ledger has 100",
        )


def no_id():
    swap_stores(False)


def control():
    swap_stores(True)


main(no_id, control)
