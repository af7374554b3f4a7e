"""An import ends at a second VACUUM FULL of some tables.

Cause: if an added column has lost its default, `import/src/fingerprint.rs` can't tell a second rewrite from
ALTER TYPE ... USING.

Should: cut over.
"""

from _moving import SMALL, cut_over
from _postgres import following, postgres
from harness import Cluster, expect, main

ADDED = """create table accounts (id int primary key); insert into accounts values (1);
    alter table accounts add fee int default 7; alter table accounts alter fee drop default"""


def run(schema, *chores):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(schema)
        with following(cluster) as (importer, _):
            assert importer.poll() is None
            for chore in chores:
                source.ok(chore)
            expect(cut_over(cluster)[0], "the import can no longer be cut over")


def second_rewrite():
    run(ADDED, "vacuum full accounts", "vacuum full accounts")


def control():
    run(ADDED, "vacuum full accounts")


main(second_rewrite, control)
