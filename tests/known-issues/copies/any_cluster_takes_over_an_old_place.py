"""A place belongs to one cluster, and the backup refuses any other's.

The place has the bank's archive, as `01ec486` wrote it. A new and empty cluster, which is no copy of the bank, is
backed up
to it, as by a unit that was left enabled while the site is rebuilt. A restore must still give the bank's rows.
"""

import subprocess

from _by_hand import sites
from harness import main, same


def run(fixture):
    with sites("empty", "heir") as (empty, heir):
        subprocess.run(
            ["tar", "xzf", f"tests/last-release/{fixture}.tar.gz", "-C", empty.scratch, "archive", "key"], check=True
        )
        place = [empty.scratch + "/archive", "--key-file", empty.scratch + "/key"]
        empty.start()
        for _ in range(2):
            empty.stop("node1")
            empty.node(1)
            empty.wait("node1")  # Its epoch passes the archive's.
        print(empty.cli("backup", "--to", *place).stdout, end="")
        heir.start()
        print(heir.cli("restore", "--from", *place, check=True).stdout, end="")
        same(
            "the restored accounts",
            repr(heir.connect().query("select count(*) from bank.accounts")[0]),
            "SELECT 1 [('600',)]",
        )


def archive_of_01ec486():
    run("written")


def control():
    run("0f2cabe1")


main(archive_of_01ec486, control)
