"""After a failover, inserts that worked before should work. A sequence skips "at most a sixteenth of those that it and
its columns have left", and the command "names each sequence that this limit holds back" (docs/standby.md). In
these schemas it skips 20 million, says nothing, and every later insert fails.

Cause: `column_limits` in crates/app/tools/backup/src/skipping.rs looks only at a column's own default (not its
domain's, nor a function that the default calls), and `largest_integer_of` takes varchar(n) for n digits though the
default adds a prefix. With lpad() the ids are cut, so they collide.
"""

from _twin_sites import Twins, ask, crash
from harness import expect, main


def fail_over(schema):
    with Twins("create sequence s; " + schema, nodes=1) as t:
        for _ in range(3):
            ask(t.a, "insert into t default values")
        t.await_equal("select * from t order by 1")
        t.kill_tool(t.a), crash(t.a)
        said = t.promote(t.b, "--accept-loss").stderr
        answers = [t.b.connect().query("insert into t default values returning id")[-1] for _ in range(2)]
        expect(not any(it.state for it in answers), f"the new primary answers {answers}; promote had warned {said!r}")


def default_of_a_domain():
    fail_over("create domain code as smallint default nextval('s'); create table t (id code primary key)")


def prefix():
    fail_over("create table t (id varchar(10) primary key default 'INV-' || nextval('s'))")


def padded():
    fail_over("create table t (id char(10) primary key default 'INV-' || lpad(nextval('s')::text, 6, '0'))")


def control():
    fail_over("create table t (id smallint primary key default nextval('s'))")


main(default_of_a_domain, prefix, padded, control)
