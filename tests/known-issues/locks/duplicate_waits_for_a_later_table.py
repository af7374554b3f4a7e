"""An INSERT of a duplicate gets its 23505 only once a table that its trigger or a later statement needs is free.

Cause: a wait to enter a table goes ahead of the premises (`may_go_ahead` in txn/src/transaction/requests.rs).
Schedule 456 of the cluster tests' wide interleavings shows it too.
"""

import select

from harness import Cluster, expect, main, same


def run(sequel):
    with Cluster(nodes=1) as cluster:
        holder, client = cluster.connect(), cluster.connect()
        holder.ok("create table t (id int primary key); insert into t values (1); create table log (id int)")
        holder.ok("begin; lock log in exclusive mode")
        client.start(f"insert into t values (1); {sequel}")
        expect(select.select([client.s], [], [], 5)[0], "the duplicate has no answer after 5 s")
        holder.ok("commit")
        same("the error", client.collect()[-1].state, "23505")


def locked_table():
    run("insert into log values (1)")


def control():
    run("select")


main(locked_table, control)
