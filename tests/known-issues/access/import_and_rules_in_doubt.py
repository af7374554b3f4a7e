"""An import must leave no password on the target that the source refuses.

pg_hba.conf is a symbolic link, pointed without a reload at an older file, which admits ann from another network.

Promise: docs/moving.md, "A role gets its password only if the source's `pg_hba.conf` admits it".

Cause: PostgreSQL shows files only through their links, and `verified` in crates/app/tools/import/src/hba.rs can ask
the server only about the importer's own address.
"""

import os
import subprocess
import time

from _postgres import SOURCE, postgres
from _source import SMALL, cut_over
from harness import Cluster, expect, main

ADMIN, ADMIT, REJECT = "host all postgres all trust\n", "host all ann 10.0.0.0/8 md5\n", "host all ann all reject\n"


def admits(endpoint, db):
    return not subprocess.run(
        ["psql", "-Xwc", "select", f"postgres://ann:old@{endpoint}/{db}"], capture_output=True
    ).returncode


def write(path, text):
    with open(path, "w") as f:
        f.write(text)


def check(after):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok("create user ann password 'old'; create table accounts (id int primary key)")
        hba = source.one("show hba_file")
        linked(hba), source.ok("select pg_reload_conf()"), time.sleep(1.5)
        after(hba)
        assert not admits(SOURCE, "bank")
        source.close()
        assert not cut_over(cluster)[0]
        expect(not admits(cluster.endpoint(), "tidepool"), "ann logs in with a password that the source refused")


def point(hba, end):
    os.remove(hba), os.symlink(hba + end, hba)


def linked(hba):
    write(hba + ".open", ADMIN + ADMIT), write(hba + ".shut", ADMIN + REJECT), point(hba, ".shut")


def link_moved():
    check(lambda it: point(it, ".open"))


def control():
    check(id)


main(link_moved, control)
