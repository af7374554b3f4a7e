"""An aggregate moves to another query level, if its argument calls a SQL function that does not use all of its
parameters.

`fee(tariff, amount)` is a flat fee today, and ignores the amount. `(SELECT sum(fee(a.tariff, p.amount)) FROM
postings p WHERE p.account = a.id)`
then gives 5 where 10 is right, or fails with 21000 or 42803. The last release is right.

Promise broken: Q1 (PostgreSQL's answer).

Cause (read; the control shows that inlining decides): `inline_value` in crates/sql/query/src/bind/inline.rs
replaces the call while the
statement is bound. The aggregate's level is then chosen by the columns that are left, which are only the outer
query's.
PostgreSQL chooses the level first, and inlines when it plans.

Should: the answer is the same whether or not the function is inlined.
"""

from _ask import ask
from harness import main

SCHEMA = """
create table accounts (id int primary key, tariff int);
insert into accounts values (1, 1), (2, 2);
create table postings (account int, amount int);
insert into postings values (1, 100), (1, 200), (2, 300);
create function fee(tariff int, amount int) returns int {0} language sql as 'select 5 * tariff';
"""
FEES = "(select sum(fee(a.tariff, p.amount)) from postings p where p.account = a.id {0})"
WRONG_SUM = (f"select id, {FEES.format('limit 1')} from accounts a group by id", [(1, 10), (2, 10)])
FAILS = (f"select id, {FEES.format('')} from accounts a", [(1, 10), (2, 10)])


def wrong_sum():
    ask(SCHEMA.format("immutable"), WRONG_SUM)


def valid_statement_fails():
    ask(SCHEMA.format("immutable"), FAILS)


def control():
    """A function with a setting of its own is not inlined."""
    ask(SCHEMA.format("immutable set search_path = public"), WRONG_SUM, FAILS)


main(wrong_sum, valid_statement_fails, control)
