"""Two `IN (SELECT ...)` on two columns of one key find the wrong rows, if each has an ARRAY[...] as its last
operand.

`(account, ARRAY[kind]) IN (SELECT ...) AND (day, ARRAY[kind]) IN (SELECT ...)` finds none of its 4 rows, and an
UPDATE changes none.
There is no error. The spelling is rare.

Promise broken: Q1 (PostgreSQL's answer).

Cause (read; the control shows that the ARRAY decides): `Matcher::keys` in crates/sql/query/src/plan/keys.rs takes a
second list for a key
if `is_counted` says that all lists have a known length. That looks at the condition's last argument, which for a
subquery is an
operand and no list. So the scan gets two `KeyTerm::AnyOfSubquery`, and `prefixes` in execute/keys.rs takes both
columns from the last one's rows.

Should: the rows are those that meet both conditions.
"""

from _ask import ask
from harness import main

SCHEMA = """
create table balances (account int, day int, kind text, amount int, primary key (account, day));
insert into balances select i / 10, i % 10, 'cash', 0 from generate_series(1, 3000) i;
create table wanted_accounts (account int, kinds text[]);
insert into wanted_accounts values (1, '{cash}'), (2, '{cash}');
create table wanted_days (day int, kinds text[]);
insert into wanted_days values (4, '{cash}'), (5, '{cash}');
"""
WHERE = "where (account, {0}) in (select * from wanted_accounts) and (day, {0}) in (select * from wanted_days)"
ROWS = [(1, 4), (1, 5), (2, 4), (2, 5)]


def query():
    ask(SCHEMA, ("select account, day from balances " + WHERE.format("array[kind]"), ROWS))


def update():
    ask(SCHEMA, ("update balances set amount = 1 " + WHERE.format("array[kind]") + " returning account, day", ROWS))


def control():
    ask(SCHEMA, ("select account, day from balances " + WHERE.format("string_to_array(kind, ',')"), ROWS))


main(query, update, control)
