"""A simple query gives another answer once any session of the thread has run the same query with a number in place
of a quoted literal.

`SELECT '0.1' BETWEEN low AND high` is true on a fresh node. After `SELECT 0.05 BETWEEN low AND high` it is false.
It takes a literal
that is compared with two columns of different types, so it is rare.

Promise: Q1.

Cause (read): `Session::fill_template` (crates/sql/session/src/script.rs) keeps one `verdict` for a template and a
basis, whatever the literals' types. With a number,
`suits_literals` holds. The variant for a string then skips that test, and reads the string once, as the type of its
first use.

Should: each answer is the one that the query gives when it is the first to run.
"""

from harness import Cluster, main, same

SETUP = (
    "create table limits (low real, high numeric, rough float8, exact bigint); insert into "
    "limits values (0, 0.1, 0, 9007199254740992)"
)


def check(earlier, sql, wanted):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        other, client = cluster.connect(), cluster.connect()
        other.ok(SETUP)
        if earlier:
            other.ok(earlier)
        same(sql, client.one(sql), wanted)


def at_the_limit():
    check("select 0.05 between low and high from limits", "select '0.1' between low and high from limits", "t")


def over_the_limit():
    check(
        "select 1 between rough and exact from limits",
        "select '9007199254740993' between rough and exact from limits",
        "f",
    )


def control():
    check(None, "select '0.1' between low and high from limits", "t")


main(at_the_limit, over_the_limit, control)
