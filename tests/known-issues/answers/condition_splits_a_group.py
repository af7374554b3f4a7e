"""A condition on a `citext` key, compared as `text`, is moved below the window, GROUP BY or DISTINCT ON that groups
by it. Sums and "newest" rows are then of part of a group.

A view has each customer's running balance, `sum(amount) OVER (PARTITION BY email ORDER BY id)`, and `email` is
`citext`. One customer has rows under two spellings.
`WHERE email = $1` with a parameter of type `text` or `varchar` compares bytes, and so does `email = lower(...)`.
That should only choose rows of the view. Instead the
same row has a balance of 21 with the condition, and 121 without. DISTINCT ON returns a row that the view does not
have at all. There is no error.

Promise: "PostgreSQL's answer" (docs/compatibility.md). PostgreSQL 18.6 gives the answers that are asked for here;
15.18 has the same fault. For windows it is new:
0f2cabe1 was right. The kind is wider: `scale(n)` or `n::text` on a `numeric` key, and `extract` on an `interval`,
split groups too, as they do in PostgreSQL.

Cause (read): `plan_window` in crates/sql/query/src/plan/first_rows.rs ("a condition on the partition's keys keeps
or drops whole partitions"), and `plan_aggregate` and
the arm for `Kind::Distinct` in plan/rewrite.rs. They ask only whether the condition reads nothing but keys, and not
whether it can tell equal keys apart.

Should: a condition outside a view changes none of the values in its rows.
"""

from _answers import ask
from harness import main

SCHEMA = """
create extension citext;
create table postings (id int primary key, email citext, amount int);
insert into postings values (1, 'Till@shop.test', 100), (2, 'till@shop.test', 20), (3, 'till@shop.test', 1), (4, \
'TILL@shop.test', 7), (5, 'bar@shop.test', 3);
create view running as select id, email, sum(amount) over (partition by email order by id) as balance from postings;
create view newest as select distinct on (email) email, id from postings order by email, id desc;
create view totals as select email, sum(amount) as total from postings group by email"""
BALANCES = [(2, 120), (3, 121)]


def window():
    ask(
        SCHEMA,
        (
            "prepare p (varchar) as select id, balance from running where email = $1; execute p ('till@shop.test')",
            BALANCES,
        ),
        ("select id, balance from running where email = lower('TILL@shop.test')", BALANCES),
        (
            (
                "select id from (select id, email, row_number() over (partition by email order by id) as n "
                "from postings) first where n = 1 and email::text = 'till@shop.test'"
            ),
            [],
        ),
    )


def distinct_on():
    ask(SCHEMA, ("select id from newest where email = 'till@shop.test'::text", []))


def group_by():
    """Which spelling stands for the group is open. But there is one total, whichever finds it."""
    found = " union all ".join(
        f"select total from totals where email = '{name}@shop.test'::text" for name in ["Till", "till", "TILL"]
    )
    ask(SCHEMA, (found, [(128,)]))


def control():
    ask(
        SCHEMA,
        ("select id, balance from (table running offset 0) whole where email = 'till@shop.test'::text", BALANCES),
        ("select id from newest where email = 'till@shop.test'", [(4,)]),
        ("select total from totals where email = 'till@shop.test'", [(128,)]),
    )


main(window, distinct_on, group_by, control)
