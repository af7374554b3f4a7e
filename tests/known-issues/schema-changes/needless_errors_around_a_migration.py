"""Two statements around a migration get an error that PostgreSQL does not give.

Causes: `rearrange` sees only its own connection's views.
Dropping a foreign key does not lock the parent.

Should: both succeed.
"""

import time

from harness import Cluster, main, same


def run(steps):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        one, other = cluster.connect(), cluster.connect()
        one.ok("""create table t (id int primary key, code int unique); insert into t values (1, 1);
            create table child (id int constraint known references t);
            create table whole (id int) partition by list (id);
            create table part (spare int, id int); alter table part drop spare""")
        same("the error", steps(one, other)[-1].state, None)


def temporary_view_after_attach():
    def steps(one, other):
        one.ok("create temp view own as table part")
        other.ok("alter table whole attach partition part default")
        return one.query("table own")

    run(steps)


def foreign_key_added_again():
    def steps(one, other):
        one.ok("begin; alter table child drop constraint known")
        other.start("delete from t")
        time.sleep(0.5)
        answers = one.query("alter table child add foreign key (id) references t; commit")
        return answers if answers[-1].state else other.collect()

    run(steps)


def control():
    run(lambda one, _: one.query("table t"))


main(temporary_view_after_attach, foreign_key_added_again, control)
