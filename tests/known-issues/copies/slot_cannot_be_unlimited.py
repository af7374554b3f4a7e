"""`max_slot_wal_keep_size` refuses PostgreSQL's default, -1, with 22023.

Should: no limit but the stores' space.
"""

from harness import Cluster, main, same


def run(limit):
    with Cluster(nodes=1) as cluster:
        same("the error", cluster.connect().query(f"set max_slot_wal_keep_size = {limit}")[-1].state, None)


def unlimited():
    run("-1")


def control():
    run("'1GB'")


main(unlimited, control)
