"""The WHERE of COPY FROM needs no SELECT, and so shows the values of columns that the role may not read. (Known
issue K10.)

What a user sees: a clerk may insert a card's holder, and may read nothing. The PIN comes from the column's default.
`INSERT ... RETURNING pin` is refused, but the WHERE of COPY sees the PIN that is then stored: the clerk can read
it, or pick it
by dropping the rows with another. PostgreSQL 15 and 18 give 42501.

Promise: A3 (grants allow no more than PostgreSQL's).

Cause (read): COPY in crates/sql/ddl/src/copy binds its WHERE as an expression of the table, and checks only INSERT.

Should: each column that the WHERE reads takes SELECT.
"""

import os

from harness import PASSWORD, Cluster, expect, main


def attempt(condition, grants="insert (holder)", state="42501"):
    with Cluster(nodes=1) as cluster:
        admin, clerk = cluster.connect(), "clerk_" + os.urandom(3).hex()
        admin.ok(f"""create user {clerk} password '{PASSWORD}';
            create table cards (holder text, pin text default (1000 + floor(random() * 9000))::text);
            grant {grants} on cards to {clerk}""")
        own = cluster.connect(user=clerk)
        result = own.query(
            f"copy cards (holder) from stdin where {condition}",
            [b"someone\n" * (1 if "set_config" in condition else 200)],
        )[-1]
        seen, stored = own.one("select current_setting('my.pin', true)"), admin.ok("select pin from cards limit 3")
        expect(result.state == state, f"{result}; the clerk saw {seen}, and the table has {stored}")


READ = "set_config('my.pin', pin, false) <> ''"


def reads_it():
    attempt(READ)


def picks_it():
    attempt("pin like '1%'")


def control():
    attempt(READ, "insert (holder), select (pin)", None)


main(reads_it, picks_it, control)
