"""`tidepool check` reports a problem and exits 1 on a sound cluster, if a table is dropped while it runs.

It prints "could not be checked: 40001: could not serialize access because an object was dropped concurrently".
Dropping last
month's partition, or a staging table, during the nightly check is enough. Under random DDL, 4 of about 75 checks
ended so.

Promise: `check` runs "while the cluster runs", and exits 1 on a problem (O5).

Cause (read): `check_tables` (tools/check/src/lib.rs) takes every error of `tidepool_check_table` for a finding,
unless the whole
database is gone. It neither asks again after 40001, nor looks whether the table is still there.

Should: a table that has gone is passed over, and the check exits 0.
"""

import subprocess
import time

from harness import TIDEPOOL, Cluster, expect, main


def scenario(statement, ending):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        admin = cluster.connect()
        admin.ok("""create table staging (id int primary key); create table entries (id int primary key) \
partition by range (id);
            create table january partition of entries for values from (0) to (100)""")
        admin.ok(f"begin; {statement}")
        check = subprocess.Popen([TIDEPOOL, "check", "--dir", cluster.dir], stdout=subprocess.PIPE, text=True)
        time.sleep(2)
        admin.ok(ending)
        report = check.communicate(timeout=60)[0]
        expect(check.returncode == 0, f"the check of a sound cluster says: {report}")


def table():
    scenario("drop table staging", "commit")


def partition():
    scenario("drop table january", "commit")


def control():
    scenario("drop table staging", "rollback")


main(table, partition, control)
