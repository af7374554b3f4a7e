"""Commits that each fit on nearly full disks, but not together, get no 53100. They wait, and end with an unknown
outcome (K29).

They need not overlap. One that is sent through another node just after the last was acknowledged fares the same.

Promise: S11, that full stores give 53100 and no commit, and that reads go on.

Cause (read): each node compares its commit with the `room` of the stores' last replies (`room_in_log` in
crates/storage/client/src/client/space.rs), and nothing is set aside for it. An entry that then doesn't fit is
passed over,
and after 10 s its node gives up its incarnation.

Should: each commit succeeds or gets 53100, and no node is evicted.
"""

import os
import shutil
import time

from _site import Site, own_namespaces
from harness import expect, main
from pgwire import Lost


def large_commits(together, pause=0):
    with Site(3, 6, cache_mib=128, disks={i: 150 for i in range(3)}) as s:
        clients = [s.connect(i) for i in range(6)]
        for i, c in enumerate(clients):
            c.ok(f"create table t{i} (id int primary key, pad text)")
        time.sleep(3)
        for i in range(3):
            with open(f"{s.root}/disk{i}/other", "wb") as f:
                os.posix_fallocate(f.fileno(), 0, shutil.disk_usage(f"{s.root}/disk{i}").free - (20 << 20))
        time.sleep(1)
        for i, c in enumerate(clients):
            c.ok("begin")
            for row in range(12):
                c.ok(f"insert into t{i} values ({row}, '{os.urandom(500_000).hex()}')")
        if together:
            for c in clients:
                c.start("commit")
        answers = []
        for c in clients:
            try:
                answers.append((c.collect() if together else c.query("commit"))[-1].state or "committed")
            except Lost as error:
                answers.append(str(error))
            time.sleep(pause)
        s.say(answers)
        expect(set(answers) <= {"committed", "53100"}, f"the commits got {answers}")


def at_once():
    large_commits(True)


def back_to_back():
    large_commits(False)


def control():
    large_commits(False, pause=4)


own_namespaces()
main(at_once, back_to_back, control)
