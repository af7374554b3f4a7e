"""A PREPARE TRANSACTION that fills the disks leaves the cluster read-only, even after its rollback and a DROP.

Cause: the pages of the prepared transaction's record are in flight when the disks fill, and the log is not trimmed
until they are written. Only a DROP calls writes off, and the record is in a tree that can't be dropped. Dropping
a table whose pages are on the disks ends the wait.

Should: commits resume.
"""

import os
import shutil
import time

from _site import Site, own_namespaces, wait
from harness import expect, main


def run(*ends):
    flags = ["--tolerated-silence-ms", 1500]
    with Site(3, 2, cache_mib=256, disks=dict.fromkeys(range(3), 200), store_flags=flags) as site:
        client = site.connect()
        client.ok("create table t (id int primary key, pad text); create table hot as select 0 n")
        client.ok("""begin; insert into t select n % 12, string_agg(md5(n::text), '')
            from generate_series(1, 360000) n group by 1""")
        for store in range(3):
            disk = f"{site.root}/disk{store}"
            with open(f"{disk}/other", "wb") as ballast:
                os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk).free - (20 << 20))
        for sql in *ends, "drop table t":
            time.sleep(2)
            client.ok(sql)
        expect(wait(lambda: not client.query("update hot set n = n + 1")[-1].state, 30, 1), "no commit for 30 s")


def prepared():
    run("prepare transaction 'x'", "rollback prepared 'x'")


def control():
    run("commit")


own_namespaces()
main(prepared, control)
