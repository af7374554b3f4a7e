"""CREATE TABLE ... (LIKE ...) beside a rename or a drop of something that the model uses commits a broken table.

What a user sees: a job prepares next month's table with LIKE ... INCLUDING ALL in a transaction. Meanwhile a
migration renames an
enum's label, a type or a function, or drops one with CASCADE. Both commit. From then on the new table refuses
inserts (22P02, 42704,
42883), and pg_dump of the whole database fails or does not restore.
If two labels swap their names, nothing fails: the default and the partial unique index silently mean the other
label.

Promise: DDL is transactional, and a definition keeps its meaning (D1; crates/sql/ddl/README.md); dumps restore (M7).

Cause (read): `copy_columns` and `copy_constraints` (crates/sql/ddl/src/table/create.rs) call `rely_on` only for the
model, its
domains and its CHECKs. They don't for the columns' types and collations, nor for what defaults, generated columns
and indexes use. A rename
closes only the model's definition lock, which LIKE does not hold. A drop waits for the model, but has listed the
dependents before that.

Should: the second statement waits and then follows or drops the new table's parts too, or one of the two fails.
"""

from _ddl import client, has_answered, outcome, restore
from harness import Cluster, main, same

SCHEMA = """
create type state as enum ('open', 'paid');
create function fee(int) returns int language sql immutable as 'select $1 / 100';
create table model (id int primary key, amount int, state state default 'open', fee int generated always as \
(fee(amount)) stored);
create unique index on model (amount) where state = 'open'"""


def beside(migration, wanted, overlaps=True):
    with Cluster(2, ["--threads", 1]) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok(SCHEMA)
        a.ok("begin; create table next_month (like model including all)" + ("" if overlaps else "; commit"))
        b.start(migration)
        has_answered(b, 1)
        made, migrated = a.query("commit")[-1], b.collect()[-1]
        if made.state or migrated.state:
            return print("one of them gave way:", made, migrated)
        same(
            "an insert into the new table",
            outcome(a.query("insert into next_month (id, amount) values (1, 500) returning *")),
            [wanted],
        )
        dump = client(cluster, "pg_dump")
        script, complaint = dump.communicate(timeout=60)
        if same("what pg_dump says", complaint[:150], ""):
            same("errors in restoring the dump", restore(cluster, script)[1][:1], [])
        same("DROP TABLE", outcome(a.query("drop table next_month")), "DROP TABLE")


RENAME = "alter type state rename value 'open' to 'pending'"


def renamed_label():
    beside(RENAME, ("1", "500", "pending", "5"))


def reused_label():
    beside(RENAME + "; alter type state rename value 'paid' to 'open'", ("1", "500", "pending", "5"))


def renamed_function():
    beside("alter function fee rename to charge", ("1", "500", "open", "5"))


def dropped_type():
    beside("drop type state cascade", ("1", "500", "5"))


def dropped_function():
    beside("drop function fee cascade", ("1", "500", "open"))


def control():
    beside(RENAME, ("1", "500", "pending", "5"), overlaps=False)


main(renamed_label, reused_label, renamed_function, dropped_type, dropped_function, control)
