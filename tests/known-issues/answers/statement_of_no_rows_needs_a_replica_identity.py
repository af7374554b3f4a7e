"""An UPDATE or DELETE that can reach no partition gets 55000 if a published one has no replica identity."""

from harness import Cluster, main, same


def run(*statements):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok("""create table root (id int primary key, n int) partition by list (id);
            create table fit partition of root for values in (1); create table unfit partition of root for \
values in (2);
            alter table unfit replica identity nothing; create publication p for table root""")
        for sql in statements:
            same(sql, client.query(sql)[-1].state, None)


def only():
    run("update only root set n = 1", "delete from only root")


def never_true():
    run(
        "delete from root where n = null",
        "delete from root where n = any('{}')",
        "delete from root where n = 1 and n = 2",
    )


def control():
    run("delete from root where false")


main(only, never_true, control)
