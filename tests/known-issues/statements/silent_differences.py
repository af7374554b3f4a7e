"""A few rare statements succeed with another result than in PostgreSQL.

Causes: an expression is evaluated once where PostgreSQL rewrites it into two. A domain depends on its default's
function only by that default. A virtual column is stored. Some catalogs are stubs.

Should: each gives PostgreSQL's result, or 0A000.
"""

from harness import Cluster, main, same


def gives(setup, query, expected):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok(setup)
        same(query, client.one(query), expected)


def volatile_function_left_of_between():
    gives("create sequence s; select nextval('s') between 0 and 9", "select currval('s')", "2")


def cascade_keeps_a_domain():
    gives(
        """create function f() returns int language sql as 'select 1'; create domain d as int default f();
        drop function f cascade""",
        "select count(*) from pg_type where typname = 'd'",
        "0",
    )


def virtual_column_is_stored():
    gives(
        "create table t (a int, b int generated always as (a + 1) virtual)",
        "select attgenerated from pg_attribute where attrelid = 't'::regclass and attname = 'b'",
        "v",
    )


def no_operator_is_listed():
    gives("select", "select count(*) > 0 from pg_operator", "t")


main(
    volatile_function_left_of_between,
    cascade_keeps_a_domain,
    virtual_column_is_stored,
    no_operator_is_listed,
)
