"""An UPDATE that moves a row to another partition gets 0A000 if a foreign key to its table is dropped meanwhile.

What a user sees: a valid UPDATE fails with "cannot move tuple across partitions when a non-root ancestor of the
source partition is directly
referenced in a foreign key". There is no such key: the only one referred to the root. No client retries 0A000.

Promise: PostgreSQL's answer (Q1), also beside DDL (D1).

Cause (read): dropping the key locks only the child. The writer binds again as it enters the destination
(`TableWriter::enter_partition`,
crates/sql/query/src/write/routing.rs), and `expect_same_references` compares the source's old layout with the
destination's new one.

It first showed in a random run, twice in three minutes. Here a slow function holds the UPDATE open between two rows.

Should: the UPDATE succeeds, or gets an error that clients retry.
"""

from _ddl import has_answered, outcome
from harness import Cluster, expect, main

SCHEMA = """
create table transfers (id int, state text, primary key (id, state)) partition by list (state);
create table pending partition of transfers for values in ('pending');
create table settled partition of transfers for values in ('settled');
create table notes (id int, state text, constraint known foreign key (id, state) references transfers);
insert into transfers values (1, 'pending'), (2, 'pending');
create function verdict(id int) returns text language plpgsql as $$
begin
  if id = 1 then return 'pending'; end if;
  perform pg_sleep(2);
  return 'settled';
end $$"""


def beside(ddl):
    with Cluster(2, ["--threads", 1]) as cluster:
        mover, migration = cluster.connect(1), cluster.connect(0)
        mover.ok(SCHEMA)
        mover.start("update transfers set state = verdict(id) where state = 'pending'")
        assert not has_answered(mover, 0.7)
        migration.start(ddl)
        moved = outcome(mover.collect())
        expect(moved in ("UPDATE 2", "40P01", "40001"), f"the UPDATE got {moved}")
        migration.collect()


def drop_constraint():
    beside("alter table notes drop constraint known")


def drop_table():
    beside("drop table notes")


def control():
    beside("comment on table notes is 'kept'")


main(drop_constraint, drop_table, control)
