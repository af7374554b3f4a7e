"""A field of a subquery's row loses its domain when the row is passed on, so a call chooses another function."""

from harness import Cluster, main, same

SETUP = """create domain euros as numeric(10,2); create table prices (e euros); insert into prices values (1);
    create function kind(euros) returns text language sql as $$select 'euros'$$;
    create function kind(float8) returns text language sql as $$select 'float'$$;
    create function third(a anyelement) returns anyelement language plpgsql as 'begin return a / 3; end'"""
ROWS = "(select s as r from (select e from prices) s) z"


def ask(query, wanted):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(SETUP)
        same(query, client.one(query), wanted)


def overload():
    ask(f"select kind((r).e) from {ROWS}", "euros")


def polymorphic():
    ask(f"select third((r).e) from {ROWS}", "0.33")


def control():
    ask("select kind((s).e) || third((s).e) from (select e from prices) s", "euros0.33")


main(overload, polymorphic, control)
