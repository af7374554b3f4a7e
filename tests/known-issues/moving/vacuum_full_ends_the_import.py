"""VACUUM FULL or CLUSTER at the source ends a following import for good, if the table once got a column with a
default.

No definition and no row has changed. The import says "the source's schema has changed ...; undo that, or start
again". It can't be undone, so the whole copy must be made anew.

Promise: M4. moving.md forbids only changes of the schema, and watch.rs says that VACUUM FULL is none.

Cause (inferred, and `control` fits): the rewrite clears `atthasmissing`, which gives the column's row in
pg_attribute a new xmin. `Schema::dump` in crates/app/tools/import/src/schema.rs has that xmin in its fingerprint.

Should: cut over.
"""

from _moving import SMALL, cut_over
from _postgres import following, postgres
from harness import Cluster, expect, main

ADDED = (
    "create table accounts (id int primary key); insert into accounts values (1); "
    "alter table accounts add fee int default 7"
)


def scenario(chore, table=ADDED):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(table)
        with following(cluster) as (importer, said):
            assert importer.poll() is None
            source.ok(chore)
            expect(cut_over(cluster)[0], "the import can no longer be cut over")


def vacuum_full():
    scenario("vacuum full accounts")


def clustering():
    scenario("cluster accounts using accounts_pkey")


def control():
    scenario(
        "vacuum full accounts",
        "create table accounts (id int primary key, fee int default 7); insert into accounts values (1)",
    )


main(vacuum_full, clustering, control)
