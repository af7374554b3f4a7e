"""An import must leave no password on the target that the source refuses.

`stale_password` (holds): while the import follows, ann's password is changed, and pg_hba.conf is touched (its text
is the same).

`link_moved`: pg_hba.conf is a symbolic link, pointed at an older file without a reload. `include_removed`: an
`include_if_exists` file that rejects ann is removed without a reload.

Promise: docs/moving.md, "No password is carried if that file, or one that it includes, ... has changed since the
last reload".

Cause (read): `doubt` in crates/app/tools/import/src/hba_files.rs sees only the times of the files that are there
now, through links.
"""

import os
import subprocess
import time

from _postgres import SOURCE, following, postgres
from _source import SMALL, cut_over
from harness import Cluster, expect, main

ADMIN, ADMIT, REJECT = "host all postgres all trust\n", "host all ann all scram-sha-256\n", "host all ann all reject\n"


def admits(endpoint, db):
    return not subprocess.run(
        ["psql", "-Xwc", "select", f"postgres://ann:old@{endpoint}/{db}"], capture_output=True
    ).returncode


def write(path, text):
    with open(path, "w") as f:
        f.write(text)


def check(before, after, follow=False):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok("create user ann password 'old'; create table accounts (id int primary key)")
        hba = source.one("show hba_file")
        before(hba), source.ok("select pg_reload_conf()"), time.sleep(1.5)
        if follow:
            with following(cluster) as (importer, _):
                assert importer.poll() is None
            source.ok("alter user ann password 'new'")
        after(hba)
        assert not admits(SOURCE, "bank")
        source.close()
        assert not cut_over(cluster)[0]
        expect(not admits(cluster.endpoint(), "tidepool"), "ann logs in with a password that the source refused")


def point(hba, end):
    os.remove(hba), os.symlink(hba + end, hba)


def linked(hba):
    write(hba + ".open", ADMIN + ADMIT), write(hba + ".shut", ADMIN + REJECT), point(hba, ".shut")


def included(hba):
    write(hba + ".more", REJECT), write(hba, f"{ADMIN}include_if_exists {hba}.more\n{ADMIT}")


def stale_password():
    check(lambda it: write(it, ADMIN + ADMIT), os.utime, True)


def link_moved():
    check(linked, lambda it: point(it, ".open"))


def include_removed():
    check(included, lambda it: os.remove(it + ".more"))


def control():
    check(lambda it: write(it, ADMIN + ADMIT), id, True), check(linked, id), check(included, id)


main(stale_password, link_moved, include_removed, control)
