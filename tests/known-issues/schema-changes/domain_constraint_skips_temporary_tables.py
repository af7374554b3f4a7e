"""ALTER DOMAIN adds a valid constraint that a row in another connection's temporary table breaks.

What a user sees: the statement succeeds and the catalog calls the constraint valid. The other connection still
reads -5, or NULL,
from a column of that domain. A batch that was staged there then fails halfway, when it is copied to a lasting table.

Promise: constraints hold, and none is left broken (Q3). D7 promises the like for DROP. PostgreSQL refuses with
0A000, "cannot access temporary
tables of other sessions".

Cause (read): `try_on_values` (crates/sql/ddl/src/domain.rs) goes through the tables of its own catalog, and does
not ask the register of
others' temporary objects (`needs_of_others`).

Should: ALTER DOMAIN fails.
"""

from harness import Cluster, expect, main


def change(value, statements, kind="temp"):
    with Cluster(2, ["--threads", 1]) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok("create domain amount as int")
        b.ok(f"create {kind} table staged (amount amount); insert into staged values ({value})")
        last = a.query(statements)[-1]
        expect(
            last.state, f"{statements}: succeeded, while a column of the domain holds {b.one('select * from staged')}"
        )


CHECK = "alter domain amount add constraint positive check (value > 0)"


def add_check():
    change("-5", CHECK)


def validate():
    change("-5", CHECK + " not valid; alter domain amount validate constraint positive")


def set_not_null():
    change("null", "alter domain amount set not null")


def control():
    change("-5", CHECK, kind="")


main(add_check, validate, set_not_null, control)
