"""`go-back` keeps both sides closed for a minute and then fails with a bare "lock timeout", while a report or a
dump reads a table on the PostgreSQL that follows.

The table has FORCE ROW LEVEL SECURITY, which the cutover suspended. Nothing names the reader.

Promise: M6; docs/change-feed.md: "Both sides are closed for as long as it takes to read all tables".

Cause (read): `suspension::restore` (import/src/way_back/suspension.rs) runs ALTER TABLE at the end of the pause,
and that waits for every reader. Nothing looks for them beforehand.

Should: it ends within 45 s, or waits with tidepool open.
"""

import os
import subprocess

from _postgres import needs_postgresql, postgres
from _source import OLD, SMALL, cut_over, old, within
from harness import PASSWORD, TIDEPOOL, Cluster, expect, main
from pgwire import Lost

needs_postgresql(16)


def check(report):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(f"""create user app password '{PASSWORD}'; create table payments (id int primary key);
            alter table payments owner to app, enable row level security, force row level security""")
        assert cut_over(cluster, "--way-back")[0] == 0
        cluster.connect().ok(f"alter user app password '{PASSWORD}'")
        cluster.connect(user="app")
        reader = old()
        reader.ok(report)
        tool = subprocess.Popen(
            [TIDEPOOL, "go-back", OLD, "--from", f"postgres://tidepool@{cluster.endpoint()}/tidepool"],
            env=dict(os.environ, TIDEPOOL_PASSWORD=PASSWORD),
        )
        try:
            if within(int(os.environ.get("PATIENCE", 45)), lambda: tool.poll() is not None):
                return print("it ended with", tool.returncode)
            print(old().ok("select query from pg_stat_activity where wait_event_type = 'Lock'"))
            try:
                cluster.connect(user="app")
            except Lost as error:
                expect(False, f"go-back has not ended, and tidepool says: {error}")
        finally:
            tool.kill()


def open_report():
    check("begin; table payments")


def control():
    check("table payments")


main(open_report, control)
