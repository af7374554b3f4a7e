"""`quote_literal` and `quote_nullable` of a constant date or interval ignore DateStyle and IntervalStyle. Of a
column they follow them, so the two differ for one value.

Promise: Q1.

Cause (read): they are declared `zoned` (crates/sql/types/src/builtin/string.rs), which leaves them IMMUTABLE for a
`date`, a `timestamp` or an `interval`. So a constant is folded with the default styles.

Should: as in PostgreSQL they are STABLE, and equal values give equal text.
"""

from harness import Cluster, main, same


def check(setting, value):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok(f"create table t as select {value} as v; set {setting}")
        same(
            "rows that match their own value",
            client.one(f"select count(*) from t where quote_literal(v) = quote_literal({value})"),
            "1",
        )


def date():
    check("datestyle = 'German'", "date '2027-01-04'")


def interval():
    check("intervalstyle = 'iso_8601'", "interval '1 day'")


def control():
    check("datestyle = 'ISO'", "date '2027-01-04'")


main(date, interval, control)
