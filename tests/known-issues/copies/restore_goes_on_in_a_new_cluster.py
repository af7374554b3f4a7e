"""A restore that says "Restored" has given every row.

While the command runs on its own machine, the new cluster is stopped and made anew, say for another shape or a key.
The command must start again, or fail.
"""

import os
import shutil
import time

from _bucket import Bucket
from _by_hand import sites, within
from harness import PORT, expect, main, same


def run(is_made_anew):
    with sites("first", "heir") as (first, heir), Bucket(PORT + 1500) as bucket:
        os.environ.update(bucket.env)
        place = "s3://bucket/ledger"
        first.start()
        heir.start()
        client = first.connect()
        client.ok("create table accounts (id int primary key); insert into accounts select generate_series(1, 1000)")
        client.ok("create table payments (id int primary key, memo text)")
        first.tool("backup", "--follow", "--to", place, says="is complete")
        client.ok("insert into payments select n, md5(n::text) from generate_series(1, 20000) n")
        first.stop("backup")
        bucket.bytes_per_second = 100_000  # The log then takes some seconds.
        heir.spawn("restore", "restore", "--from", place)
        assert within(60, lambda: "is being restored" in heir.cli("backup", "--to", place).stdout)
        time.sleep(2)
        assert heir.running["restore"].poll() is None, "the restore was too quick"
        heir.kill(*heir.servers())
        for n in range(3 * is_made_anew):
            shutil.rmtree(heir.dir(n))
        heir.start(init=is_made_anew)
        bucket.bytes_per_second = None
        failed = heir.running["restore"].wait(90)
        print(heir.log("restore"), end="")
        if failed:
            return expect(is_made_anew, "the restore failed")
        same(
            "accounts and payments",
            heir.connect().ok("select (select count(*) from accounts), count(*) from payments"),
            [("1000", "20000")],
        )


def made_anew():
    run(True)


def control():
    run(False)


main(made_anew, control)
