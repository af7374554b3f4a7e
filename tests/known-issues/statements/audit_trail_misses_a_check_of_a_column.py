"""An owner can read a watched column by adding a CHECK, and the audit trail has no OBJECT record of that.

The statement's own line for DDL is logged. Cause: only plans of queries and writes are searched for watched columns.

Should: the read is recorded, as that of a SELECT is (`control`).
"""

import time

from harness import Cluster, expect, main


def is_recorded(statement):
    with Cluster(nodes=1) as cluster:
        cluster.connect().ok(
            """create table cards (pin int); insert into cards values (1234); create role auditor;
            grant select (pin) on cards to auditor; alter database tidepool set pgaudit.role = auditor"""
        )
        cluster.connect().query(statement)
        time.sleep(0.5)
        expect("AUDIT: OBJECT" in cluster.log("node0"), f"no record of: {statement}")


def check():
    is_recorded("alter table cards add check (pin <> 1234)")


def control():
    is_recorded("select pin from cards")


main(check, control)
