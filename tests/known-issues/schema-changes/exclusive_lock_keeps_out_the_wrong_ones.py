"""LOCK TABLE ... IN EXCLUSIVE MODE stops plain readers of a partitioned table, and does not stop a foreign key's
check.

What a user sees: a job that takes this mode so that reports can go on stops every SELECT, if the table is
partitioned or is a partition. And new children
commit while their parents' table is locked, which PostgreSQL holds back because their check locks the parent row.

Promise: docs/schema-changes.md, "LOCK TABLE: as in PostgreSQL, but that two SHARE locks wait for each other" (D1).

Cause (read): `lock_alone` (crates/sql/catalog/src/locking.rs) closes a partition to everyone for
`Excluded::RowLockers`. `Link::enter`
(references.rs) enters the parent's table lock, and not its `row_lockers_lock`.

Should: SELECT goes on, and the child's insert waits.
"""

from _ddl import outcome
from harness import Cluster, main, same

SCHEMA = """
create table accounts (id int primary key); insert into accounts values (1);
create table postings (account int references accounts, month int) partition by list (month);
create table january partition of postings for values in (1)"""


def beside(table, statement, waits):
    with Cluster(2, ["--threads", 1]) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok(SCHEMA)
        a.ok(f"begin; lock table {table} in exclusive mode")
        b.ok("set lock_timeout = '1s'")
        same(f'whether "{statement}" waits for the lock on {table}', outcome(b.query(statement)) == "55P03", waits)


def reader_of_a_partitioned_table():
    beside("postings", "select * from postings", False)


def reader_of_a_partition():
    beside("january", "select * from january", False)


def new_child():
    beside("accounts", "insert into postings values (1, 1)", True)


def control():
    beside("accounts", "select * from accounts", False)
    beside("accounts", "select * from accounts for key share", True)


main(reader_of_a_partitioned_table, reader_of_a_partition, new_child, control)
