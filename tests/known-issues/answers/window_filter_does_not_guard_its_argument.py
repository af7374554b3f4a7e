"""FILTER keeps a row from reaching an aggregate's argument, with or without OVER. PostgreSQL's manual (4.2.14)
names it as the way to avoid such errors."""

from harness import Cluster, main, same

SCHEMA = (
    "create table days (day int primary key, total numeric, payments int, note text); insert into "
    "days values (1, 10, 2, '7'), (2, 0, 0, 'closed')"
)


def check(expression, wanted):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(SCHEMA)
        result = client.query(f"select round({expression}) from days")[0]
        same(expression, result.state or result.rows[0][0], wanted)


def division():
    check("sum(total / payments) filter (where payments > 0) over (order by day)", "5")


def cast():
    check("sum(note::int) filter (where note ~ '^[0-9]+$') over ()", "7")


def control():
    check("sum(total / payments) filter (where payments > 0)", "5")


main(division, cast, control)
