"""After ALTER COLUMN TYPE of a VIRTUAL generated column, old rows keep the values of the old type.

What a user sees: a fee that was rounded too coarsely is widened. Two rows with the same amount then show different
fees, 0.8 and 0.75, and sums
differ from PostgreSQL's, where a virtual column is computed when it is read.

Promise: virtual columns work (Q6), with PostgreSQL's answers (Q1).

Cause (read): `define_column` (crates/sql/ddl/src/table/column.rs) stores a virtual column, because "it reads the
same". `change_types` then keeps or casts
the stored values, and does not compute them again.

Should: every row shows its expression's value in the new type, or the statement gets 0A000.
"""

from _ddl import outcome
from harness import Cluster, main, same


def retype(old, new, wanted):
    with Cluster(1, ["--threads", 1]) as cluster:
        a = cluster.connect()
        a.ok(
            f"create table payments (amount int, fee {old} generated always as (amount / 4.0) "
            f"virtual); insert into payments values (3)"
        )
        if outcome(a.query(f"alter table payments alter fee type {new}")) == "0A000":
            return
        a.ok("insert into payments values (3)")
        same(
            "the fees of two equal amounts",
            [float(fee) for (fee,) in a.ok("select fee from payments")],
            [wanted, wanted],
        )


def without_a_rewrite():
    retype("numeric(6, 1)", "numeric", 0.75)


def with_a_rewrite():
    retype("numeric(6, 1)", "numeric(8, 2)", 0.75)


def from_an_integer():
    retype("int", "numeric", 0.75)


def control():
    retype("numeric(6, 2)", "numeric(8, 2)", 0.75)


main(without_a_rewrite, with_a_rewrite, from_an_integer, control)
