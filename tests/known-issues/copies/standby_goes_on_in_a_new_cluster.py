"""A standby shows only states that the first site had, and `promote` has every commit before the time that it
prints.

The second site's cluster is made anew, or put back to a copy of all its disks, while `tidepool standby` keeps
running
on its own machine. The command must fill the cluster again, or go on from where that is, or refuse.
"""

import os
import shutil
import subprocess
import time

from _by_hand import sites, within
from harness import expect, main, same


def run(mishap):
    with sites("first", "second") as (first, second):
        archive = first.scratch + "/archive"
        first.start()
        second.start()
        client, paid = first.connect(), []

        def pay(count):
            for _ in range(count):
                client.ok(f"insert into payments values ({len(paid)})")
                paid.append(1)

        def has_all():
            return second.connect().one("select count(*) from payments") == str(len(paid))

        client.ok("create table payments (id int primary key)")
        pay(100)
        first.tool("backup", "--follow", "--to", archive, says="is complete")
        second.tool("standby", "--from", archive, says="serves reads")
        second.stop(*second.servers())
        for n in range(3):
            subprocess.run(["cp", "-a", "--sparse=always", second.dir(n), second.dir(n) + ".copy"], check=True)
        second.start(init=False)
        pay(100)
        assert within(30, has_all), "the standby does not follow"
        second.stop(*second.servers())
        for n in range(3):
            if mishap:
                shutil.rmtree(second.dir(n))
            if mishap == "copy":
                os.rename(second.dir(n) + ".copy", second.dir(n))
        second.start(init=mishap == "new")
        pay(100)
        time.sleep(8)
        if second.running["standby"].poll() is not None:  # As its unit does.
            second.spawn("standby", "standby", "--from", archive)
            time.sleep(8)
        print(second.log("standby"), *[it for it in second.cli("status").stdout.splitlines() if "tandby" in it], sep="")
        first.stop("backup")
        first.kill(*first.servers())
        done = second.cli("promote", "--from", archive)
        print(done.stdout, end="")
        if done.returncode:
            return expect(mishap, "the promotion failed")
        same(
            "payments after the promotion",
            repr(second.connect().query("select count(*) from payments")[0]),
            "SELECT 1 [('300',)]",
        )


def made_anew():
    run("new")


def put_back_to_a_copy():
    run("copy")


def control():
    run(None)


main(made_anew, put_back_to_a_copy, control)
