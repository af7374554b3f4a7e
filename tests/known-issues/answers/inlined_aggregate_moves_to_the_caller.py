"""An aggregate in a STABLE SQL function is computed over the caller's rows, and not over the function's own.

It takes a set-returning function whose aggregate reads an argument only inside a subquery, as in
`count(*) FILTER (WHERE EXISTS (SELECT ... WHERE account = $1))` or `sum((SELECT fee FROM tariffs WHERE id = $1))`,
and a call with a column as that argument. A user sees 1 where 12 is right, or one row where three are. In a plain
LATERAL join
the statement fails with 42803 about a GROUP BY that it does not have. The last release is right.

Promise broken: Q1 (PostgreSQL's answer).

Cause (read; the control shows that inlining decides): `inline_rows` in crates/sql/query/src/bind/inline.rs knows
that an aggregate
of outer columns alone belongs to the outer query, and looks for `Expr::Parameter` in the Aggregate nodes of a trial
binding. A
subquery's parameters are not among the arguments of its expression, so it misses them. In the real binding they are
the caller's
slots, and the aggregate moves out.

Should: the answer is the same whether or not the function is inlined.
"""

from _ask import ask
from harness import main

SCHEMA = """
create table accounts (id int primary key, tariff int);
insert into accounts values (1, 1), (2, 2), (3, 1);
create table tariffs (id int primary key, fee int);
insert into tariffs values (1, 5), (2, 7);
create table holds (account int);
insert into holds values (2), (3);
create table months (month int primary key);
insert into months select generate_series(1, 12);
create function yearly_fee(of int) returns table (total bigint) {0} language sql
    as 'select sum((select fee from tariffs where id = of)) from months';
create function months_held(of int) returns table (n bigint) {0} language sql
    as 'select count(*) filter (where exists (select from holds where account = of)) from months';
"""
IN_A_GROUPED_QUERY = [
    ("select tariff, (select max(total) from yearly_fee(tariff)) from accounts group by tariff", [(1, 60), (2, 84)]),
    ("select id, (select max(n) from months_held(id)) from accounts group by id", [(1, 0), (2, 12), (3, 12)]),
]
FOR_EACH_ROW = [("select (select max(total) from yearly_fee(tariff)) from accounts", [(60,), (84,), (60,)])]
IN_A_JOIN = [("select id, total from accounts, yearly_fee(tariff)", [(1, 60), (2, 84), (3, 60)])]


def wrong_sums():
    ask(SCHEMA.format("stable"), *IN_A_GROUPED_QUERY)


def rows_are_lost():
    ask(SCHEMA.format("stable"), *FOR_EACH_ROW)


def valid_join_fails():
    ask(SCHEMA.format("stable"), *IN_A_JOIN)


def control():
    """A VOLATILE function is not inlined."""
    ask(SCHEMA.format("volatile"), *IN_A_GROUPED_QUERY, *FOR_EACH_ROW, *IN_A_JOIN)


main(wrong_sums, rows_are_lost, valid_join_fails, control)
