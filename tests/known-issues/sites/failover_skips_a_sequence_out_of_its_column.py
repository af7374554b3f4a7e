"""After a failover, inserts that worked before should work. A sequence skips "at most a sixteenth of those that it and
its columns have left", and the command "names each sequence that this limit holds back" (docs/standby.md). In
this schema it skips 20 million, says nothing, and every later insert fails.

Cause: crates/app/tools/backup/src/formats.rs follows a number through expressions and calls, not through variables.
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


def through_a_variable():
    fail_over(
        "create function number() returns text language plpgsql as "
        "$$ declare n bigint := nextval('s'); begin return 'INV-' || n; end $$;"
        "create table t (id varchar(10) primary key default number())"
    )


def control():
    fail_over("create table t (id varchar(10) primary key default 'INV-' || nextval('s'))")


main(through_a_variable, control)
