"""A page that is damaged on all three stores after it was read still takes writes. If its owner then dies, no log is
trimmed until the table is dropped or truncated, and commits stop once a thread's log has 64 MiB.

Cause: a checkpoint appends to a page without reading it. The logged write can then never be installed, and the logs
are trimmed only as far as all are (journal/bugs/replay-waits-for-a-lost-page.md).

Should: the owner stores the page anew, or the other tables' writes leave the logs all the same.
"""

import os
from pathlib import Path

from _site import Site, wait
from harness import expect, main


def damage(site, value):
    files = [path for store in range(3) for path in Path(site.dir(store), "pages").rglob("*") if path.is_file()]
    copies = 0
    for path in files:
        with path.open("r+b") as file:
            contents, at = file.read(), 0
            while (at := contents.find(value, at) + 1) > 0:
                os.pwrite(file.fileno(), b"damage", at)
                copies += 1
    assert copies >= 3, copies


def after_a_death(is_damaged):
    with Site(3, 2) as site:

        def are_logs_trimmed():
            return site.ready("n0") and site.metric("n0", "untrimmed_log_bytes") == 0

        client, doomed, scan = site.connect(0), site.connect(1), os.urandom(200)
        client.ok("create table other (id int); create table slips (id int primary key, scan bytea)")
        doomed.ok(f"insert into slips values (1, '\\x{scan.hex()}')")
        assert wait(lambda: are_logs_trimmed() and site.metric("n1", "untrimmed_log_bytes") == 0, 30)
        for key in range(2, 50):
            doomed.ok(f"insert into slips values ({key})")
        if is_damaged:
            damage(site, scan)
        doomed.ok("insert into slips values (50)")
        site.kill("n1")
        client.ok("insert into other values (1)")
        expect(wait(are_logs_trimmed, 30), "no log was trimmed for 30 s")
        client.ok("drop table slips")
        assert wait(are_logs_trimmed, 30), "dropping the table did not help"


def damaged():
    after_a_death(True)


def control():
    after_a_death(False)


main(damaged, control)
