"""With `ALTER DATABASE tidepool SET role = app`, one reader stops a standby for good, and `promote` hangs or leaves
pools read-only.

What a user sees: the first site has that setting, so that whatever a login creates belongs to one owner. It reaches
the standby with the catalog.
- `max_delay`: a report holds a table on the standby, and the first site alters it. The reader is never ended, and
  no later commit arrives. Nothing is logged.
- `promote_hangs`: `promote --from` then waits for that reader too, without a word.
- `sessions_stay`: with no DDL, `promote` succeeds but ends no session. A pool's connections go on getting 25006
  from the cluster that now takes writes.

Promise: K12 (readers delay DDL at most `--max-delay`), K10. docs/backups.md: "`promote` ends them at once", and
"Its sessions end, so that pools reconnect".

Cause (read; the control lacks only the setting): `run_query` in crates/sql/pgwire/src/internal.rs starts the tools'
session with the database's settings, so it acts
as `app`. The statements of `overriding_readers` and `end_all_sessions` (crates/app/tools/backup/src/target.rs) may
then neither see nor end other logins'
sessions. The first drops its errors, and the second finds no rows.

Should: as without the setting.
"""

import contextlib
import subprocess
import time

from _sites import SMALL, start, within
from harness import PASSWORD, Cluster, expect, main, same
from pgwire import Lost

SETTING = "alter database tidepool set role = app"


@contextlib.contextmanager
def two_sites(setting):
    with Cluster(nodes=1, flags=SMALL) as first, Cluster(nodes=1, flags=SMALL, offset=500) as second:
        archive, c, tools = first.scratch + "/archive", first.connect(), []
        c.ok(f"""create role app; create role web login password '{PASSWORD}' in role app;
                 create table accounts (id int); create table payments (id int); alter table accounts owner to \
app; alter table payments owner to app; {setting}""")
        try:
            tools.append(start(first, "backup", "--follow", "--to", archive))
            tools.append(start(second, "standby", "--from", archive, "--max-delay", "2s"))

            def promote():
                tools[0].terminate()
                tools[0].wait(60)
                try:
                    return second.cli("promote", "--from", archive, timeout=20, check=True)
                except subprocess.TimeoutExpired:
                    return expect(False, "promote has not returned after 20 s")

            yield c, second, promote
        finally:
            for tool in tools:
                tool.kill()


def migrate_beside_a_report(c, second):
    report = second.connect(user="web")
    report.ok("begin; select * from accounts")
    c.ok("alter table accounts add name text")
    c.ok("insert into payments values (1)")
    return report


def max_delay(setting=SETTING):
    with two_sites(setting) as (c, second, _):
        _report, other = migrate_beside_a_report(c, second), second.connect(user="web")
        expect(
            within(15, lambda: other.ok("select * from payments")),
            "with --max-delay 2s, the standby lacks a commit of 15 s ago",
        )


def promote_hangs(setting=SETTING):
    with two_sites(setting) as (c, second, promote):
        _report = migrate_beside_a_report(c, second)
        promote()


def sessions_stay(setting=SETTING):
    with two_sites(setting) as (_, second, promote):
        pooled = second.connect(user="web")
        promote()
        time.sleep(2)
        with contextlib.suppress(Lost):
            same(
                "a write on a connection from before the promotion",
                pooled.query("insert into payments values (1)")[-1].state,
                None,
            )


def control():
    for case in max_delay, promote_hangs, sessions_stay:
        case("")


main(max_delay, promote_hangs, sessions_stay, control)
