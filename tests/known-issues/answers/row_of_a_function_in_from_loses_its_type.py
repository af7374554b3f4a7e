"""The whole row of a function in FROM has the function's row type, and so chooses among overloads as the table's
row would."""

from harness import Cluster, main, same

SCHEMA = """create table credits (amount numeric); create table debits (amount numeric); insert into debits values (5);
    create function due() returns setof debits language sql stable as 'table debits';
    create function signed(it credits) returns numeric return it.amount;
    create function signed(it debits) returns numeric return -it.amount"""


def check(sql, wanted):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(SCHEMA)
        result = client.query(sql)[0]
        if result.state != "0A000":
            same(sql, result.state or result.rows[0][0], wanted)


def type_name():
    check("select pg_typeof(it) from due() as it", "debits")


def overload():
    check("select signed(it) from due() as it", "-5")


def unnested():
    check("select signed(it) from unnest(array(select debits from debits)) as it", "-5")


def control():
    check("select signed(it) from debits as it", "-5")


main(type_name, overload, unnested, control)
