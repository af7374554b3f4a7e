"""A query of under 2 KB is planned for a time that multiplies with each level. No timeout or cancel ends it, and
the other clients of its thread hang.

It nests EXISTS 16 deep or more, each over a subquery with ORDER BY and LIMIT, GROUP BY and LIMIT, or min and max.
Views that are built on each
other give the same. PostgreSQL answers, or stops at its timeout. Any role can send it, and EXPLAIN is enough. A
pool that retries it takes one
thread after another. The node keeps its lease, and only a restart frees the thread.

Breaks docs/connections.md, Limits: "`statement_timeout` and cancel requests also stop a statement that only
computes, within about a second."

Cause (read): `first_ties`, `first_groups` (sql/query/src/plan/first_rows.rs) and `extreme_rows` (plan/rewrite.rs)
plan their input several times.
`may_replan` and `is_simple` are to prevent nesting, but look only at the input's own nodes. They miss the
subqueries in its conditions, which
`join_subqueries` turns into joins each time. `Planner::plan` never looks at the interrupt.

Should: answer, or end with 57014 soon after the timeout.
"""

import os

from _watch import obeys_its_timeout
from harness import Cluster, main

os.environ["TIDEPOOL_THREADS"] = "1"
SETUP = """create table t(id int primary key, v int, w int, s text, d date); create index on t(v);
           insert into t select i, i % 100, i % 7, md5(i::text), date '2020-01-01' + i % 1000 from \
generate_series(1, 20000) i; analyze t"""
LATEST = "select * from t a where {} order by s, d, w, id limit 5"
GROUPS = "select d, w, v from t a where {} group by d, w, v order by d, w, v limit 5"
EXTREMES = "select min(id) + max(id) v from t a where {}"


def planned(shape, depth):
    condition = "true"
    for _ in range(depth):
        condition = f"exists (select from ({shape.format(condition)}) b where b.v = a.id)"
    with Cluster(nodes=1) as cluster:
        cluster.connect().ok(SETUP)
        obeys_its_timeout(cluster, f"explain select from t a where {condition}")


def sorted_and_limited():
    planned(LATEST, 16)


def grouped_and_limited():
    planned(GROUPS, 16)


def min_and_max():
    planned(EXTREMES, 22)


def views():
    """CREATE VIEW plans its query too, so they are defined from the top down."""
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(SETUP)
        for level in range(17):
            client.ok(f"create view v{level} as table t")
        for level in range(16, 0, -1):
            client.ok(
                f"create or replace view v{level} as "
                + LATEST.format(f"exists (select from v{level - 1} b where b.v = a.id)")
            )
        obeys_its_timeout(cluster, "explain table v16")


def control():
    planned("select * from t a where {}", 16)


main(sorted_and_limited, grouped_and_limited, min_and_max, views, control)
