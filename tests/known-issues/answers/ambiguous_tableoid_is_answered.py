"""A `tableoid` that could be either of two tables' gives the first one's.

Cause: `item_of_table_oid` takes the first item that has one.

Should: 42702.
"""

from harness import Cluster, main, same


def run(column):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok("create table a (id int); create table b (id int)")
        same("the error", client.query(f"select {column} from a, b")[-1].state, "42702")


def tableoid():
    run("tableoid")


def control():
    run("id")


main(tableoid, control)
