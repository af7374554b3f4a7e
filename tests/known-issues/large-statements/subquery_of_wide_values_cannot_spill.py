"""`DELETE ... WHERE body NOT IN (SELECT body ...)` fails with 53200 once the subquery has 32 MB of values of over 2
kB each.

That is half of `work_mem`. The same number of bytes in shorter values is spilled, and works. IN, a plain SELECT and
a
recursive UNION fail in the same way. It takes one session, default settings and no fault, and is no race.

Promises: Q1, L1. docs/compatibility.md says that rows spill beyond `work_mem`, and that only one huge value or a
huge
list of composite keys fails.

Cause (read): `SortedRows` (query/src/execute/distinct.rs) keeps the first row of each block in memory, and a
`Shelf`'s
first blocks have 2 kB. So every wider row is a block of its own, and stays in memory though it was written out.
While
the set is sorted or merged it is there twice.

Should: PostgreSQL's answer.
"""

from harness import Cluster, main, same


def run(statement, wanted, rows=3500, width=12000):
    with Cluster(flags=["--threads", 2]) as cluster:
        client = cluster.connect(timeout=200)
        client.ok(f"""create table kept (body text); create table drafts (body text, is_old bool);
                      insert into kept select lpad(g::text, {width}, 'x') from generate_series(1, {rows}) g;
                      insert into drafts select lpad(g::text, {width}, 'x'), false from generate_series(-4, 5) g""")
        result = client.query(statement)[-1]
        same("the answer", result.tag or str(result), wanted)


TIDY = "delete from drafts where body not in (select body from kept)"


def not_in():
    run(TIDY, "DELETE 5")


def values_of_3_kb():
    run(TIDY, "DELETE 5", rows=25000, width=3000)


def in_a_select_list():
    run("select body in (select body from kept) from drafts", "SELECT 10")


def recursive_union():
    run("with recursive r as (select body from kept union select body from r) select from r", "SELECT 3500")


def control():
    run(TIDY, "DELETE 5", rows=2000)
    run(TIDY, "DELETE 5", rows=84000, width=500)


main(not_in, values_of_3_kb, in_a_select_list, recursive_union, control)
