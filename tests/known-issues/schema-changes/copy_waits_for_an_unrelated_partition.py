"""DDL on last year's partition holds up every COPY into a table that refers to the partitioned table.

What a user sees: while an old partition of `transfers` is reindexed, COPY of this month's postings into their
partition waits until
the end. The same rows go in at once by INSERT.

Promise: "A statement locks only the partitions that it reaches. So DDL on last year's partition holds up no write
to this month's" (D5).

Cause (read): `Loader::prepare_to_write` (crates/sql/ddl/src/bulk/loader.rs) calls `rely_on_rows_of`, which enters
all partitions of each parent.

Should: the COPY does not wait.
"""

from harness import Cluster, main, same

SCHEMA = """
create table transfers (id int, year int, primary key (id, year)) partition by list (year);
create table transfers_old partition of transfers for values in (2026);
create table transfers_new partition of transfers for values in (2027);
create table postings (transfer int, year int, foreign key (transfer, year) references transfers) partition by \
list (year);
create table postings_new partition of postings for values in (2027);
insert into transfers values (1, 2027)"""


def beside(ddl, write):
    with Cluster(2, ["--threads", 1]) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok(SCHEMA)
        a.ok(f"begin; {ddl}")
        b.ok("set lock_timeout = '1s'")
        same(f'"{write}" beside "{ddl}"', b.query(write, [b"1\t2027\n"])[-1].state, None)


def reindex():
    beside("reindex table transfers_old", "copy postings_new from stdin")


def rename():
    beside("alter table transfers_old rename to transfers_2026", "copy postings_new from stdin")


def control():
    beside("reindex table transfers_old", "insert into postings_new values (1, 2027)")


main(reindex, rename, control)
