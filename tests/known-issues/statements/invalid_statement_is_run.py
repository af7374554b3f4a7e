"""A few statements that PostgreSQL turns down are run.

They are under "What is left" in journal/bugs/statement-that-postgresql-turns-down.md.

Should: each gets PostgreSQL's error.
"""

from harness import Cluster, main, same

PENDING = "begin; insert into child values (1); "


def refused(statement, state):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok("""create table parent (id int primary key); insert into parent values (1);
            create table child (id int references parent initially deferred)""")
        same(statement, client.query(statement)[-1].state, state)


def no_rows_of_a_partition_without_a_replica_identity():
    refused(
        """create table root (id int primary key) partition by list (id); create publication p for table root;
        create table unfit partition of root default; alter table unfit replica identity nothing;
        delete from root where id in (select id from parent)""",
        "55000",
    )


def control():
    refused(PENDING + "truncate child", "55006")


main(no_rows_of_a_partition_without_a_replica_identity, control)
