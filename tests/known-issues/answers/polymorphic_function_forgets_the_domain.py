"""`anyelement` stands for the argument's domain, and not for its base type. So results and variables are rounded
and checked. Or else it gets 0A000."""

from harness import Cluster, main, same

SCHEMA = """create domain eur as numeric(12, 2) check (value >= 0);
    create table loans (owed eur); insert into loans values (100);
    create function share(total anyelement, parts int) returns anyelement language plpgsql as $$begin return \
total / parts; end$$;
    create function sql_share(total anyelement, parts int) returns anyelement language sql immutable as 'select \
total / parts';
    create function remainder(total anyelement, parts int) returns numeric language plpgsql as
        $$declare part total%type := total / parts; begin return total - part * parts; end$$;
    create function plain_share(total eur, parts int) returns eur language plpgsql as $$begin return total / \
parts; end$$"""


def check(expression, wanted):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(SCHEMA)
        result = client.query(f"select {expression} from loans")[0]
        if result.state != "0A000":
            same(expression, result.state or result.rows[0][0], wanted)


def result():
    check("share(owed, 3)", "33.33")


def in_sql():
    check("sql_share(owed, 3)", "33.33")


def variable():
    check("remainder(owed, 3)", "0.01")


def constraint():
    check("share(owed, -1)", "23514")


def built_in():
    check("lag(owed, 1, '-1') over ()", "23514")


def control():
    check("plain_share(owed, 3)", "33.33")


main(result, in_sql, variable, constraint, built_in, control)
