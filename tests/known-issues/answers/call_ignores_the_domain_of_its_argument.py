"""A function that takes a domain is an exact match for that domain, and for no other type. Or else it gets 0A000,
as two such functions in one schema do."""

from harness import Cluster, main, same

SCHEMA = """create domain eur as numeric(12, 2); create domain jpy as numeric(12, 0); create domain iban as varchar(34);
    create table prices (e eur, j jpy, payee varchar(34)); insert into prices values (2.50, 300, 'Ada');"""


def function(signature, answer):
    return f"create function {signature} returns text language sql as $$select '{answer}'$$;"


def check(functions, expression, wanted):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(SCHEMA)
        result = client.query(f"{functions} select {expression} from prices")[-1]
        if result.state != "0A000":
            same(expression, result.state or result.rows[0][0], wanted)


def half_even(name):
    return f"""create function {name}(x eur) returns numeric language sql immutable as
    'select case when abs(x % 1) = 0.5 then 2 * round(x / 2, 0) else round(x, 0) end';"""


def built_in_wins():
    check(half_even("round"), "round(e)", "2")


def other_schema():
    check(
        "create schema tokyo; set search_path = public, tokyo;"
        + function("fee(eur)", "euros")
        + function("tokyo.fee(jpy)", "yen"),
        "fee(j)",
        "yen",
    )


def base_type_passes_for_the_domain():
    check(function("find(iban)", "by number") + function("find(text)", "by name"), "find(payee)", "by name")


def control():
    check(half_even("half_even"), "half_even(e)", "2")


main(built_in_wins, other_schema, base_type_passes_for_the_domain, control)
