"""An UPDATE by the partition key that finds no row succeeds, though a publication lacks a partition's replica identity.

Cause (read): if only some partitions lack one, `check_replica_identity` refuses only as it comes to one of their rows.

Should: 42P10, as in PostgreSQL.
"""

from harness import Cluster, main, same


def run(rows):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok(f"""create table payments (id int primary key, amount int) partition by range (id);
            create table payments_1 partition of payments default;
            create table payments_2 partition of payments for values from (100) to (200);
            insert into payments select generate_series(1, {rows}), 100;
            create publication large for table payments_1 where (amount > 99)""")
        same("the UPDATE's error", client.query("update payments set amount = 1 where id < 50")[-1].state, "42P10")


def empty():
    run(0)


def control():
    run(1)


main(empty, control)
