"""DROP INDEX and DROP TABLE succeed although another connection's temporary view names the index as a `regclass`.

What a user sees: no 2BP01, and the other connection's view is gone (42P01).

Promise: DROP gets 2BP01 if another connection's temporary object needs the thing (D7).

Cause (not traced): `dependents` knows this bond, as the case `own_view` shows. So the register's row probably lacks
the index's table among its
grounds (`lasting_grounds` in crates/sql/catalog/src/temporary/mod.rs), or `needs_of_others` passes it over.

Should: 2BP01.
"""

from _ddl import outcome
from harness import Cluster, main, same


def drop(statement, named="payments_account", is_own=False):
    with Cluster(2, ["--threads", 1]) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok("create table payments (account int); create index payments_account on payments (account)")
        (a if is_own else b).ok(f"create temp view watched as select '{named}'::regclass")
        same(statement, outcome(a.query(statement)), "2BP01")


def index():
    drop("drop index payments_account")


def index_concurrently():
    drop("drop index concurrently payments_account")


def table():
    drop("drop table payments")


def own_view():
    drop("drop index payments_account", is_own=True)


def control():
    drop("drop table payments", named="payments")


main(index, index_concurrently, table, own_view, control)
