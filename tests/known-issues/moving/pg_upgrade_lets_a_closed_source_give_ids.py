"""A closed source should give no ids (docs/moving.md). After `pg_upgrade` it is still closed and refuses writes,
but a superuser's `nextval` gives the ids that tidepool gives too.

Cause: draws.sql (crates/app/tools/import/src) keeps its fence in `pg_catalog`, which pg_upgrade does not carry.
"""

import shutil
import subprocess
import tempfile

from _moving import SMALL, cut_over, old
from _postgres import PROGRAMS, SOURCE, postgres
from harness import Cluster, expect, main


def play(upgrades):
    with postgres() as source, Cluster(**SMALL) as cluster, tempfile.TemporaryDirectory(prefix="defect-") as new:
        source.ok("create table payments (id serial primary key)")
        data, (host, port) = source.one("show data_directory"), SOURCE.split(":")
        assert cut_over(cluster)[0]
        shutil.chown(new, "postgres")

        def run(name, *args):
            subprocess.run(
                ["runuser", "-u", "postgres", "--", f"{PROGRAMS}/{name}", *args],
                cwd=new,
                check=True,
                stdout=subprocess.DEVNULL,
            )

        def start(it):
            run("pg_ctl", "-D", it, "-l", it + "/log", "-o", f'-p {port} -h {host} -k ""', "start")

        serving = new + "/data" if upgrades else data
        run("pg_ctl", "-D", data, "stop")
        if upgrades:
            run("initdb", "-D", serving, "-U", "postgres", "-A", "trust", "-N", "--locale=C.UTF-8")
            run("pg_upgrade", "-b", PROGRAMS, "-d", data, "-D", serving, "-U", "postgres", "-N")
        start(serving)
        try:
            assert old().query("insert into payments values (0)")[-1].state == "25006"
            draw = "select nextval('payments_id_seq')"
            there = old().query(draw)[-1]
            expect(
                there.state == "25006", f"the closed source answers {there}, and tidepool {cluster.connect().ok(draw)}"
            )
        finally:
            run("pg_ctl", "-D", serving, "stop"), start(data)


def upgraded():
    play(True)


def control():
    play(False)


main(upgraded, control)
