"""An import ends at new partitions whose rows refer to each other, and at a second VACUUM FULL of some tables.

Causes: new partitions are attached one at a time (journal/bugs/new-partitions-were-attached-by-name.md). And if an
added column has lost its default, `import/src/fingerprint.rs` can't tell a second rewrite from ALTER TYPE ... USING.

Should: cut over.
"""

from _moving import SMALL, cut_over
from _postgres import following, postgres
from harness import Cluster, expect, main

ADDED = """create table accounts (id int primary key); insert into accounts values (1);
    alter table accounts add fee int default 7; alter table accounts alter fee drop default"""
CIRCLE = """create table debits (month int primary key, other int) partition by list (month);
    create table credits (month int primary key, other int references debits) partition by list (month);
    alter table debits add foreign key (other) references credits"""
PARTITIONS = """create table debits_1 partition of debits for values in (1);
    create table credits_1 partition of credits for values in (1);
    insert into debits values (1, null); insert into credits values (1, 1)"""


def run(schema, *chores):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(schema)
        with following(cluster) as (importer, _):
            assert importer.poll() is None
            for chore in chores:
                source.ok(chore)
            expect(cut_over(cluster)[0], "the import can no longer be cut over")


def partitions_in_a_circle():
    run(CIRCLE, PARTITIONS + "; update debits set other = 1", "select pg_sleep(4)")


def second_rewrite():
    run(ADDED, "vacuum full accounts", "vacuum full accounts")


def control():
    run(f"{CIRCLE}; {ADDED}", PARTITIONS, "select pg_sleep(4)", "vacuum full accounts")


main(partitions_in_a_circle, second_rewrite, control)
