"""REINDEX CONCURRENTLY beside DROP FUNCTION ... CASCADE leaves a table that can be neither read nor written.

What a user sees: the DROP succeeds and the REINDEX fails. From then on every statement on the table, a SELECT too,
gets 42883, "function does not exist", until someone
finds and drops the invalid index `..._ccnew`.

Promise: DDL is transactional (D1); CONCURRENTLY work keeps no one out (D2).

Cause (read): `replace_by_twin` (crates/sql/ddl/src/bulk/online.rs) copies an index without `rely_on`. `drop_parts`
has listed the function's dependents before it
waits for the first of their tables, so it does not know the twin.

Should: the twin goes too, or one of the statements waits or fails, and the table stays usable.
"""

from _ddl import has_answered, outcome
from harness import Cluster, main, same

SCHEMA = """
create function bucket(int) returns int language sql immutable as 'select $1 / 100';
create table invoices (amount int); create index on invoices (bucket(amount));
create table payments (amount int); create index payments_bucket on payments (bucket(amount))"""


def beside(other):
    with Cluster(2, ["--threads", 1]) as cluster:
        reader, writer, dropper, builder = [cluster.connect(n % 2) for n in range(4)]
        reader.ok(SCHEMA)
        reader.ok("begin; select from invoices")
        dropper.start("drop function bucket cascade")
        has_answered(dropper, 0.5)
        writer.ok("begin; insert into payments values (1)")
        builder.start(other)
        has_answered(builder, 0.5)
        reader.ok("commit")
        has_answered(dropper, 0.5)
        writer.ok("commit")
        dropper.collect(), builder.collect()
        same("a SELECT afterwards", outcome(reader.query("select * from payments")), [("1",)])
        same("an INSERT afterwards", outcome(reader.query("insert into payments values (2)")), "INSERT 0 1")


def reindex_index():
    beside("reindex index concurrently payments_bucket")


def reindex_table():
    beside("reindex table concurrently payments")


def control():
    beside("create index concurrently on payments (amount)")


main(reindex_index, reindex_table, control)
