"""Next month's partitions of two tables with a foreign key between them end a following import for good.

`postings` refers to `transfers`, and both are partitioned by month. A job adds both partitions while the import
follows, and a payment goes into them before the import
has taken them in (it looks every two seconds, and not at all while it copies and builds indexes). From then on it
says "the copy is not complete, and can't be cut over to:
cannot create table attach postings_2; drop what was imported before trying again". Running it again does not help,
so the whole copy must be made anew.

Promise: M4, moving.md: "Change no schema there from now on, except to add partitions, which are followed."

Cause (read, and `control` proves that the names decide): `adopt` in
crates/app/tools/import/src/follow/partitions.rs fills all new partitions, and then attaches them in the
dump's order, which is by name. The child's is checked against a parent that lacks its new partition.

Should: follow them, and cut over.
"""

import time

from _moving import SMALL, cut_over
from _postgres import following, postgres
from harness import Cluster, expect, main, same


def scenario(child, parent):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(f"""create table {parent} (id int, month int, primary key (id, month)) partition by list (month);
            create table {child} (id int, month int, leg int, primary key (id, month, leg), foreign key (id, \
month) references {parent}) partition by list (month)""")

        def month(number):
            source.ok(f"""create table {parent}_{number} partition of {parent} for values in ({number});
                create table {child}_{number} partition of {child} for values in ({number});
                insert into {parent} values (1, {number}); insert into {child} values (1, {number}, 1), (1, \
{number}, 2)""")

        month(1)
        with following(cluster) as (importer, said):
            assert importer.poll() is None
            month(2)
            time.sleep(5)
            if expect(cut_over(cluster)[0], "the import can no longer be cut over"):
                same("the legs", cluster.connect().one(f"select count(*) from {child}"), "4")


def postings_of_transfers():
    scenario("postings", "transfers")


def entries_of_journal():
    scenario("entries", "journal")


def control():
    scenario("postings", "bookings")


main(postings_of_transfers, entries_of_journal, control)
