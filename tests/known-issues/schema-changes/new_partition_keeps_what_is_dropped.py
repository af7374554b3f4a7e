"""A partition or child table that is made while DROP ... CASCADE waits for its parent keeps a default or a column
of what is dropped.

What a user sees: the nightly job creates the next partition in a transaction, while a migration drops a function,
sequence or type with
CASCADE. Both commit. The parent has lost its default, but the new partition has not. Inserts into the partition
fail with 42883 or 42P01,
and a dump of the database does not restore.

Promise: DDL is transactional (D1); dumps restore (M7). crates/sql/ddl/src/drop.rs: "once that table lock is closed,
the catalog shows all of
its dependents, and there will be no more".

Cause (read): `take_columns_of` (crates/sql/ddl/src/partition/mod.rs) and `inherit_from` (table/inherit.rs) copy
columns and defaults without
`rely_on`. `drop_parts` lists an object's dependents once, before it waits for their tables, and a `Part::Default`
has no copies in `dependents`.
LIKE has the same gap, and a wider one: see like_copies_what_is_renamed_or_dropped.py.

Should: the new table loses the default or the column too, as in PostgreSQL, or one of the two statements fails.
"""

from _ddl import client, has_answered, outcome, restore
from harness import Cluster, main, same

SCHEMA = """
create sequence numbers;
create function branch() returns int language sql as 'select 7';
create type state as enum ('open');
create table postings (month int, number bigint default nextval('numbers'), branch int default branch()) \
partition by list (month);
create table events (month int, state state, branch int default branch())"""
PARTITION = "create table next partition of postings for values in (2)"
CHILD = "create table next () inherits (events)"


def beside(creation, drop, overlaps=True):
    with Cluster(2, ["--threads", 1]) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok(SCHEMA)
        a.ok(f"begin; {creation}" + ("" if overlaps else "; commit"))
        b.start(drop)
        has_answered(b, 1)
        made, dropped = a.query("commit")[-1], b.collect()[-1]
        if made.state or dropped.state:
            return print("one of them gave way:", made, dropped)
        same("an insert into the new table", outcome(a.query("insert into next (month) values (2)")), "INSERT 0 1")
        dump = client(cluster, "pg_dump")
        script, complaint = dump.communicate(timeout=60)
        if same("what pg_dump says", complaint[:150], ""):
            same("errors in restoring the dump", restore(cluster, script)[1][:1], [])


def function_of_a_partition():
    beside(PARTITION, "drop function branch cascade")


def sequence_of_a_partition():
    beside(PARTITION, "drop sequence numbers cascade")


def function_of_a_child():
    beside(CHILD, "drop function branch cascade")


def type_of_a_child():
    beside(CHILD, "drop type state cascade")


def control():
    beside(PARTITION, "drop function branch cascade", overlaps=False)


main(function_of_a_partition, sequence_of_a_partition, function_of_a_child, type_of_a_child, control)
