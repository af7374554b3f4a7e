"""A few rare statements fail where PostgreSQL runs them, or with another SQLSTATE. None changes a row wrongly.

Causes: a write checks the domain of each value that it stores, wherever that came from. A domain's check makes a call
count as not immutable. A partition's foreign keys are switched off together. A concurrent refresh leaves
duplicates to the index. A pending firing keeps its trigger from being dropped.

Should: each ends as in PostgreSQL.
"""

from harness import Cluster, main, same


def ends(setup, statement, state=None):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok(setup)
        same(statement, client.query(statement)[-1].state, state)


def stored_value_meets_its_domain_again(statement="update t set x = x"):
    ends(
        """create domain positive as int; create table t (x positive, y int); insert into t values (-1, 0);
        alter domain positive add check (value > 0) not valid""",
        statement,
    )


def index_on_a_call_that_checks_a_domain():
    ends(
        """create domain positive as int check (value > 0); create table t (x int);
        create function f(positive) returns int immutable language plpgsql as 'begin return $1; end'""",
        "create index on t (f(x))",
    )


def disabled_key_of_a_partition_with_its_own():
    ends(
        """create table parent (id int primary key);
        create table root (a int references parent, b int) partition by list (b);
        create table leaf partition of root default; alter table leaf add foreign key (b) references parent;
        alter table root disable trigger all""",
        "insert into root values (1, null)",
    )


def duplicate_in_a_refresh():
    ends(
        """create table t as select 1 as id; create materialized view m as table t; create unique index on m (id);
        insert into t values (2), (2)""",
        "refresh materialized view concurrently m",
        "21000",
    )


def trigger_dropped_before_it_fires():
    ends(
        """create table t (x int); create function f() returns trigger language plpgsql as 'begin return null; end';
        create constraint trigger late after insert on t initially deferred for each row execute function f()""",
        "insert into t values (1); drop trigger late on t",
    )


def control():
    stored_value_meets_its_domain_again("update t set y = 1")


main(
    stored_value_meets_its_domain_again,
    index_on_a_call_that_checks_a_domain,
    disabled_key_of_a_partition_with_its_own,
    duplicate_in_a_refresh,
    trigger_dropped_before_it_fires,
    control,
)
