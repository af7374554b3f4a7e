"""K12 on the real system: a waiting UPDATE by a unique key changes another row than the one that it waited for.

What a user sees: two rows are alike but for their keys. A gives both new primary keys, and has them exchange their
unique keys. B was waiting to update the row
with code 'x'. That row now has 'y', so PostgreSQL updates nothing. Here B updates the other row. No fault and no
race.

Promise: T14 (a statement never takes another row for the one it waited for).

Cause (read, and stated in journal/bugs/new-row-passed-for-a-moved-one.md): `may_have_changed_hands` in
crates/sql/query/src/execute/lock.rs takes any row that has
arrived by a move, and differs only in its primary key, for the one that left. The same holds if only one of the
rows takes the other's key.

Should: UPDATE 0, or 40001.
"""

from _two import has_answered, outcome
from harness import Cluster, expect, main


def race(change, other_balance=0):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok(
            f"create table t (id int primary key, code text unique, balance int); insert into t "
            f"values (1, 'x', 0), (2, 'y', {other_balance})"
        )
        a.ok("begin; update t set id = 11, code = 'old' where id = 1")
        b.start("update t set balance = balance + 100 where code = 'x'")
        assert not has_answered(b, 0.5)
        a.ok(change + "; commit")
        got = outcome(b.collect()[-1])
        expect(
            got in ("UPDATE 0", "40001"), f"{got}; the row that was 2 is now {a.ok('select * from t where id = 12')}"
        )


TAKE = "update t set id = 12, code = 'x' where id = 2"


def exchange():
    race(TAKE + "; update t set code = 'y' where id = 11")


def take_over():
    race(TAKE)


def control():
    race(TAKE, other_balance=1)


main(exchange, take_over, control)
