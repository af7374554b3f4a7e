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
        delete from root where abs(id) = 2""",
        "55000",
    )


def increment_of_a_row_that_a_check_has_come_to_turn_down():
    refused(
        """create function ok(text) returns bool immutable language plpgsql as 'begin return true; end';
        create table t (id int primary key, note text check (ok(note)), n int);
        insert into t values (1, '', 0); commit;
        create or replace function ok(text) returns bool immutable language plpgsql as 'begin return false; end';
        commit;
        update t set n = n + 1 where id = 1""",
        "23514",
    )


def cascade_to_a_row_that_its_trigger_has_changed():
    refused(
        """create table t (id int, p int references parent on delete cascade); insert into t values (1, 1), (2, 1);
        create function spare() returns trigger language plpgsql as
            'begin update t set p = null where id <> old.id; return old; end';
        create trigger spare before delete on t for each row execute function spare();
        delete from parent""",
        "27000",
    )


def control():
    refused(PENDING + "truncate child", "55006")


main(
    no_rows_of_a_partition_without_a_replica_identity,
    increment_of_a_row_that_a_check_has_come_to_turn_down,
    cascade_to_a_row_that_its_trigger_has_changed,
    control,
)
