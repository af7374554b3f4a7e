"""A function that finds no row, or is STRICT and gets a null, gives NULL even if its result's domain is NOT NULL:
no value is cast to the domain."""

from harness import Cluster, main, same

SCHEMA = """create domain eur as numeric(12, 2) not null;
    create table limits (account int primary key, most eur); insert into limits values (1, 500);
    create function limit_of(int) returns eur language sql stable as 'select most from limits where account = $1';
    create function doubled(numeric) returns eur language plpgsql strict as 'begin return 2 * $1; end' """


def check(expression, wanted):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(SCHEMA)
        result = client.query(f"select coalesce({expression}, 0)")[0]
        same(expression, result.state or result.rows[0][0], wanted)


def no_row():
    check("limit_of(2)", "0")


def strict():
    check("doubled(null)", "0")


def control():
    check("limit_of(1)", "500.00")


main(no_row, strict, control)
