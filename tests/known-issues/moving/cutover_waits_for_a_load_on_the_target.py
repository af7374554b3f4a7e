"""A cutover with `--way-back` locks the bank out of the source for a minute, again and again, while a large
transaction stays open in another database of tidepool.

Promise: M5; commit 604c7993: a cutover that cannot go on says why "while the source is still open".

Cause (read): `make_slot` (import/src/way_back/setup.rs) runs in the pause, and a new slot waits for the load. The
rehearsal makes no slot.

Should: the cutover ends within 45 s, or waits with the source open.
"""

import os
import subprocess

from _postgres import SOURCE, command, postgres
from _source import SMALL, within
from harness import PASSWORD, TIDEPOOL, Cluster, expect, main
from pgwire import Conn, Lost


def check(ending):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok("create user app; create table payments (id int primary key)")
        cluster.connect().ok("create database other")
        batch = cluster.connect(db="other")
        batch.ok("create table work (id int)")
        batch.ok("begin; insert into work select generate_series(1, 200000);" + ending)
        tool = subprocess.Popen(
            [TIDEPOOL, *command(cluster, "--follow", "--cut-over", "--way-back")],
            env=dict(os.environ, TIDEPOOL_PASSWORD=PASSWORD),
        )
        try:
            if within(int(os.environ.get("PATIENCE", 45)), lambda: tool.poll() is not None):
                return print("it ended with", tool.returncode)
            print(
                cluster.connect().ok(
                    "select query from pg_stat_activity where state = 'active' and pid <> pg_backend_pid()"
                )
            )
            try:
                Conn(SOURCE, "app", db="bank")
            except Lost as error:
                expect(False, f"the cutover has not ended, and the source says: {error}")
        finally:
            tool.kill()


def open_load():
    check("")


def control():
    check("commit")


main(open_load, control)
