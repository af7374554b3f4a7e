"""ROLLUP, CUBE and GROUPING SETS take two keys for one if both come down to the same column. Subtotals then pass
for detail rows, and are counted twice.

A view has `currency AS booked, currency AS settled`. In `GROUP BY ROLLUP (booked, settled)` the subtotal of each
`booked` should have a NULL `settled`, and
`grouping(settled)` should be 1 there. Instead it has the value, and 0. So `HAVING grouping(settled) = 0` keeps
every amount twice, and `= 1` loses the subtotals.
There is no error. The same goes for a column beside a cast of it that changes no bytes (`int` to `bigint`,
`varchar` to `text`). New since SQL functions are
inlined: it also goes for two functions with the same body, such as two mappings that agree for now, and for a
function that returns its argument or a constant.

Promise: "PostgreSQL's answer and SQLSTATE, or 0A000" (docs/compatibility.md), which lists grouping sets under "What
works". PostgreSQL 18 gives all of these answers.
15 does too, but for the third question of the first case.

Cause (read): `group_key` in crates/sql/query/src/bind/group.rs finds a key by its bound expression. By then a
view's two names are one slot, the cast is gone, and
`inline_value` (bind/inline.rs) has replaced the call. The 0A000 "selecting a key of grouping sets twice" fires only
if both are plain entries of the select list.

Should: keys that the statement names differently stay different keys, or the statement gets 0A000.
"""

from _answers import ask
from harness import main

SCHEMA = """
create table postings (id int primary key, currency varchar(3), branch int, amount int);
insert into postings values (1, 'EUR', 1, 10), (2, 'EUR', 1, 20), (3, 'USD', 2, 5);
create view flows as select currency as booked, currency as settled, currency || '' as shown, amount from postings;
create function region(branch int) returns int immutable language sql as 'select branch * 10';
create function tax_area(branch int) returns int immutable language sql as 'select branch * 10';
create function district(branch int) returns int immutable language sql as 'select branch * 10 + 1';
create function payer(branch int) returns int immutable language sql as 'select branch';
create function book(branch int) returns text immutable language sql as $$select 'main'::text$$"""
DETAILS = (
    "select sum(total) from (select sum(amount) as total from {0} group by rollup ({1}, "
    "{2}) having grouping({2}) = 0) details"
)


def check(*questions):
    ask(SCHEMA, *questions, may_refuse=True)


def view_names_a_column_twice():
    check(
        (DETAILS.format("flows", "booked", "settled"), [(35,)]),
        (
            "select booked, sum(amount) from flows group by rollup (booked, settled) having grouping(settled) = 1",
            [("EUR", 30), ("USD", 5), (None, 35)],
        ),
        (
            (
                "select booked || '/' || coalesce(settled, 'all'), sum(amount) from flows "
                "group by booked, rollup (settled)"
            ),
            [("EUR/EUR", 30), ("EUR/all", 30), ("USD/USD", 5), ("USD/all", 5)],
        ),
    )


def cast_that_changes_no_bytes():
    check(
        (DETAILS.format("postings", "branch", "branch::bigint"), [(35,)]),
        (DETAILS.format("postings", "currency", "currency::text"), [(35,)]),
    )


def two_functions_with_one_body():
    check(
        (DETAILS.format("postings", "region(branch)", "tax_area(branch)"), [(35,)]),
        (
            (
                "select region(branch), sum(amount) from postings group by grouping sets "
                "(region(branch), tax_area(branch))"
            ),
            [(10, 30), (20, 5), (None, 30), (None, 5)],
        ),
    )


def function_returns_its_argument():
    check(
        (
            "select payer(branch), sum(amount) from postings group by branch, rollup (payer(branch))",
            [(1, 30), (2, 5), (None, 30), (None, 5)],
        )
    )


def function_returns_a_constant():
    """The literal in the select list is taken for the key, and becomes NULL."""
    check(
        ("select 'main'::text, sum(amount) from postings group by rollup (book(branch))", [("main", 35), ("main", 35)])
    )


def operator_is_spelled_with_a_key():
    """NULLIF and IS NOT NULL are bound as other operators, and a part of those is taken for the key. So
    `nullif(branch, 1)` gives 1."""
    check(
        (
            "select nullif(branch, 1), sum(amount) from postings group by branch, rollup (branch = 1)",
            [(None, 30), (None, 30), (2, 5), (2, 5)],
        ),
        (
            "select branch is not null, sum(amount) from postings group by branch, rollup (branch is null)",
            [("t", 30), ("t", 30), ("t", 5), ("t", 5)],
        ),
    )


def control():
    check(
        (DETAILS.format("flows", "booked", "shown"), [(35,)]),
        (DETAILS.format("postings", "region(branch)", "district(branch)"), [(35,)]),
    )


main(
    view_names_a_column_twice,
    cast_that_changes_no_bytes,
    two_functions_with_one_body,
    function_returns_its_argument,
    function_returns_a_constant,
    operator_is_spelled_with_a_key,
    control,
)
