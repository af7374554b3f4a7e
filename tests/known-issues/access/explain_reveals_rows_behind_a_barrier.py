"""EXPLAIN gives away the values of rows that a `security_barrier` view hides, if the view's query has a WITH.

What a user sees: a teller may read only the view `retail`, which hides the private clients. The planner tries the
teller's
comparisons on a sample of the whole table, so `EXPLAIN ... WHERE balance > x` changes where a hidden balance lies.
The script
finds that balance to the cent with some 30 plain EXPLAINs. The same view without WITH gives nothing away. Nor does
PostgreSQL
for this `numeric` column. (For integers and text, whose comparisons it calls leakproof, PostgreSQL's estimates tell
something too.)

Promise: A3 (roles, grants and policies allow no more than PostgreSQL's).

Cause (read): `guarded` in crates/sql/query/src/bind/security.rs sets `is_guarded` only on the scans in the tree
that it is given.
The scans of a WITH query lie in `Binder::ctes`, and are put in the reader's place later, unmarked. `Estimator::new`
in
plan/estimate.rs then treats the table as one that the role may read.

Should: no estimate depends on what a condition gives on a hidden row, however the view is written.
"""

import os
import re

from harness import PASSWORD, Cluster, expect, main

HIDDEN_CENTS = 7351942


def attempt(query):
    with Cluster(nodes=1) as cluster:
        admin, teller = cluster.connect(), "teller_" + os.urandom(3).hex()
        admin.ok(f"""create user {teller} password '{PASSWORD}';
            create table clients (id int primary key, is_private bool, balance numeric(12, 2));
            insert into clients select i, i % 10 = 0, case when i % 10 = 0 then {HIDDEN_CENTS / 100} else i end \
from generate_series(1, 300) i;
            create index on clients (balance);
            create view retail with (security_barrier) as {query};
            grant select on retail to {teller}""")
        admin.ok("analyze clients")
        own = cluster.connect(user=teller)
        assert (
            own.one("select max(balance) from retail") == "299.00" and own.query("table clients")[-1].state == "42501"
        )

        def estimates(cents):
            return re.findall(
                r"(?:cost|rows)=[\d.]+", str(own.ok(f"explain select * from retail where balance >= {cents / 100}"))
            )

        low, high = 100_000, 1_000_000_000
        beyond_all = estimates(high)
        while high - low > 1:
            middle = (low + high) // 2
            low, high = (low, middle) if estimates(middle) == beyond_all else (middle, high)
        expect(abs(low - HIDDEN_CENTS) > 1000, f"the teller learned a hidden balance by EXPLAIN: {low / 100}")


def filter_in_the_with():
    attempt("with shown as (select * from clients where not is_private) select * from shown")


def filter_after_the_with():
    attempt("with everyone as (select * from clients) select * from everyone where not is_private")


def nested_with():
    attempt("select * from (with shown as not materialized (select * from clients where not is_private) table shown) s")


def control():
    attempt("select * from (select * from clients where not is_private) shown")


main(filter_in_the_with, filter_after_the_with, nested_with, control)
