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


def index_while_a_check_is_pending():
    refused(PENDING + "create index on child (id)", "55006")


def new_column_while_a_check_is_pending():
    refused(PENDING + "alter table child add note text", "55006")


def select_into_under_execute():
    refused("do $$ begin execute 'select 1 as id into made'; end $$", "0A000")


def control():
    refused(PENDING + "truncate child", "55006")


main(index_while_a_check_is_pending, new_column_while_a_check_is_pending, select_into_under_execute, control)
