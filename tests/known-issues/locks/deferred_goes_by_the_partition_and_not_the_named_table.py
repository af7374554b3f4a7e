"""`increments = deferred` goes by the partition that has the row, and not by the table that the statement names.

What a user sees: `ALTER TABLE totals SET (increments = deferred)` on a partitioned table is accepted, and does
nothing: open
increments that name it still wait for each other. Declared on one partition, it also holds for statements that name
the parent,
which has no such declaration. Two open transactions then both get the row, and neither waits.

Promise: T7, T8 and B2 (docs/guarantees.md: "It holds for statements that name that table").

Cause (read; the control names the declared partition): `Shortcut::of_partition` in
crates/sql/query/src/plan/shortcut.rs plans
the increment as if it had named the partition, so `Shortcut::run` asks only that one's `defers_increments`.

Should: a declaration holds for the statements that name its table, and for no others, or it is refused.
"""

import select

from harness import Cluster, main, same


def attempt(declared, named, should_wait):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok("""create table totals (id int primary key, n bigint) partition by range (id);
                create table part partition of totals for values from (0) to (10); insert into totals values (1, 0)""")
        if a.query(f"alter table {declared} set (increments = deferred)")[-1].state:
            return
        increment = f"begin; update {named} set n = n + 1 where id = 1"
        a.ok(increment)
        b.start(increment)
        same(
            f"with {declared} declared, whether a second increment of {named} waits",
            not select.select([b.s], [], [], 3)[0],
            should_wait,
        )


def declared_on_the_parent():
    attempt("totals", "totals", should_wait=False)


def declared_on_a_partition():
    attempt("part", "totals", should_wait=True)


def control():
    attempt("part", "part", should_wait=False)


main(declared_on_the_parent, declared_on_a_partition, control)
