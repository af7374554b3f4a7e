"""A PostgreSQL of a script's own, to import from or to restore into. Its programs, pg_dump too, are those in
PG_BIN, or else the system's newest."""

import contextlib
import glob
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time

from harness import PASSWORD, PORT, TIDEPOOL
from pgwire import Conn

PROGRAMS = os.environ.get("PG_BIN") or max(glob.glob("/usr/lib/postgresql/*/bin"), default="")
os.environ["PATH"] = PROGRAMS + ":" + os.environ["PATH"]
SOURCE = f"127.0.0.1:{PORT + 499}"


def needs_postgresql(least):
    """Ends the script with no verdict if the programs are older, or missing."""
    try:
        found = int(
            re.search(r"\d+", subprocess.run([PROGRAMS + "/postgres", "-V"], capture_output=True, text=True).stdout)[0]
        )
    except (OSError, TypeError):
        found = 0
    if found < least:
        print(
            f"No verdict: this needs PostgreSQL {least} or later, and found {found or 'none'} in "
            f"'{PROGRAMS}'. Set PG_BIN to the folder of its programs."
        )
        sys.exit(2)


@contextlib.contextmanager
def postgres():
    """A PostgreSQL server with the database `bank`, and a connection to that."""
    data, user = tempfile.mkdtemp(prefix="defect-"), ["runuser", "-u", "postgres", "--"] * (os.geteuid() == 0)
    if user:
        shutil.chown(data, "postgres")

    def run(name, *args):
        return subprocess.run(
            [*user, f"{PROGRAMS}/{name}", "-D", data, *args], cwd="/", check=True, stdout=subprocess.DEVNULL
        )

    run("initdb", "-U", "postgres", "-A", "trust", "-N", "--locale=C.UTF-8")
    run("pg_ctl", "-l", data + "/log", "-o", f'-p {PORT + 499} -h 127.0.0.1 -k "" -F -c wal_level=logical', "start")
    try:
        Conn(SOURCE, "postgres", db="postgres").ok("create database bank")
        yield Conn(SOURCE, "postgres", db="bank")
    finally:
        run("pg_ctl", "-m", "immediate", "stop")
        shutil.rmtree(data)


def command(cluster, *flags):
    return [
        "import",
        f"postgres://postgres@{SOURCE}/bank",
        "--to",
        f"postgres://tidepool@{cluster.endpoint()}/tidepool",
        *flags,
    ]


def mentions(said, *words):
    return any(word.lower() in said.lower() for word in words)


@contextlib.contextmanager
def following(cluster):
    """Runs `import --follow`. Yields once it follows or has ended: the process, and a function that gives all that
    it has said."""
    path = cluster.scratch + "/import.log"
    with open(path, "w") as log:
        importer = subprocess.Popen(
            [TIDEPOOL, *command(cluster, "--follow")],
            env=dict(os.environ, TIDEPOOL_PASSWORD=PASSWORD),
            stdout=log,
            stderr=log,
        )

    def said():
        return open(path, errors="replace").read()

    try:
        deadline = time.time() + 90
        while importer.poll() is None and "Following" not in said():
            assert time.time() < deadline, "the import neither follows nor ends"
            time.sleep(0.1)
        yield importer, said
    finally:
        importer.kill()
        importer.wait()
        print(said(), end="")
