"""REFRESH MATERIALIZED VIEW CONCURRENTLY beside CREATE INDEX CONCURRENTLY or REINDEX CONCURRENTLY leaves a valid
index
with entries for rows that are gone.

What a user sees: both statements succeed. Queries through the index then return the rows from before the refresh as
well as the
new ones, so a report's sums are wrong. `tidepool check` fails. It lasts until the next refresh.

Promise: an index agrees with its table (Q3, B3); docs/schema-changes.md lets both run beside others, and says that
all DDL keeps
other DDL off its table. PostgreSQL makes the refresh wait for the build.

Cause (read, and shown by the control): `Ddl::refresh` (crates/sql/ddl/src/materialized.rs) empties each tree by
scanning it. So it
deletes only the entries that the build has written so far. The build (`write_entries` in bulk/stretch.rs) counts on
every writer
to delete a row's entry "even if nothing is there yet". It finds the keys untouched, and writes the entries of its
old snapshot.
The refresh does not take the builders' lock.

It is a race. The build must take its snapshot before the refresh commits, and write after the refresh has gone
through that index. So it takes an index
that is slow to compute, as a trigram index is. Here a costly predicate makes it show in every run.

Should: the refresh waits for the build, or the index comes out right.
"""

import time

from _ddl import has_answered
from harness import PEER, Cluster, main, same

COSTLY = "length(md5(repeat(state, 150000))) > 0"


def beside(build, before="", overlaps=True):
    with Cluster(2, ["--threads", 1]) as cluster:
        a, b = cluster.connect(0, timeout=120), cluster.connect(1, timeout=120)
        a.ok(f"""create table payments (id int primary key, state text, amount int);
                 insert into payments select g, 'open', 1 from generate_series(1, 2000) g;
                 create materialized view report as select * from payments;
                 create unique index report_id on report (id); {before}""")
        a.ok("update payments set state = 'paid'")
        b.start(build)
        if overlaps:
            time.sleep(0.5)
            assert not has_answered(b, 0), "the build was too fast"
        else:
            has_answered(b, 100)
        refreshed, built = a.query("refresh materialized view concurrently report")[-1], b.collect()[-1]
        if refreshed.state or built.state:
            return print("one of them gave way:", refreshed, built)
        a.ok("set enable_seqscan = off")
        same(
            "open payments in the report, after all were paid",
            a.one(f"select count(*) from report where state = 'open' and {COSTLY}"),
            "0",
        )
        if not PEER:
            same("tidepool_check_table", a.one("select tidepool_check_table('report')"), None)


INDEX = f"report_state on report (state) where {COSTLY}"


def create_index():
    beside(f"create index concurrently {INDEX}")


def reindex():
    beside("reindex index concurrently report_state", before=f"create index {INDEX}")


def control():
    beside(f"create index concurrently {INDEX}", overlaps=False)


main(create_index, reindex, control)
