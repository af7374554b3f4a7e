"""A filter of many ORs that are joined by AND is planned far past its timeout. No timeout or cancel ends it, and
the other clients of its thread hang.

Generated filters look like this: `(payer < 1 OR payer > 2) AND ...` for a list of exclusions, or `(payer = 1 OR
payee = 1) AND ...`.
The time grows with the cube of their number. PostgreSQL answers, or stops at its timeout. Any role can send it.

Breaks docs/connections.md, Limits: "`statement_timeout` and cancel requests also stop a statement that only
computes, within about a second."

Cause (read): `plan_scan` (sql/query/src/plan/access.rs) calls `plan_choices` for each OR. That calls `plan_path`
for each choice, with all other
conditions, and that calls `Matcher::choices` (plan/keys.rs) for each OR again, with all of them once more. Nothing
bounds their number, or
looks at the interrupt.

Should: answer, or end with 57014 soon after the timeout.
"""

import os

from _watch import obeys_its_timeout
from harness import Cluster, main

os.environ["TIDEPOOL_THREADS"] = "1"
SETUP = """create table transfers(id int primary key, payer int, payee int);
           insert into transfers select i, i % 1000, i % 777 from generate_series(1, 20000) i;"""
INDEXES = "create index on transfers(payer); create index on transfers(payee);"


def filtered(condition, indexes=INDEXES):
    with Cluster(nodes=1) as cluster:
        cluster.connect().ok(SETUP + indexes + "analyze transfers")
        obeys_its_timeout(cluster, f"select count(*) from transfers where {condition}")


def all_of(shape, count):
    return " and ".join(shape.format(it, it + 1) for it in range(count))


def either_side():
    filtered(all_of("(payer = {0} or payee = {0})", 1000))


def excluded_ranges():
    filtered(all_of("(payer < {0} or payer > {1})", 1000))


def control():
    filtered(all_of("(payer = {0} or payee = {0})", 10))


main(either_side, excluded_ranges, control)
