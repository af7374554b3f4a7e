"""A TRUNCATE or COPY FROM can write a watched table and leave no audit record, as it is judged by an outdated
catalog.

What a user sees: an administrator grants the auditing role DELETE and INSERT on a table. After that has
committed, a clerk's pooled connection runs a TRUNCATE or COPY FROM that its driver had prepared earlier. It empties
or loads
the table, and no node logs an OBJECT record. The same happens to a plain TRUNCATE that has waited for the
administrator's
transaction. SELECT, INSERT and COPY TO in the same place are recorded.

Promise: A9 ("whatever the auditing role has been granted is recorded, whoever does it", COPY included).

Cause (read): `perform` in crates/sql/session/src/dispatch.rs calls `audit_command` before the statement has brought
its catalog up
to date or taken its locks. `record_command` in audit/trail.rs resolves the names, and looks for the grants, in
`last_seen()`.

Should: the record is decided by the tables that the statement then locks, with all DDL that was acknowledged before.
"""

import time

from harness import PASSWORD, Cluster, expect, main
from pgwire import msg, z

WATCH = "grant insert, delete on cards to auditor"
MAKE = "create table cards (pin text); grant all on cards to clerk"


def attempt(statement, change, is_watched_at_first=False, waits=False):
    with Cluster(nodes=2) as cluster:
        admin = cluster.connect(1)
        admin.ok(
            f"create user clerk password '{PASSWORD}'; create role auditor; alter database "
            f"tidepool set pgaudit.role = auditor; {MAKE}"
        )
        if is_watched_at_first:
            admin.ok(WATCH)
        clerk = cluster.connect(0, "clerk")
        if waits:
            admin.ok("begin; " + change)
            clerk.start(statement)
            time.sleep(1)
            admin.ok("commit")
        else:
            clerk.send(msg(b"P", z("named") + z(statement) + b"\0\0") + msg(b"S"))
            clerk.collect()
            admin.ok(change)
            time.sleep(1)
            data = msg(b"d", b"4711\n") + msg(b"c") if "stdin" in statement else b""
            clerk.send(msg(b"B", b"\0" + z("named") + b"\0" * 6) + msg(b"E", b"\0" * 5) + data + msg(b"S"))
        answers = []
        while (answer := clerk.read())[0] != b"Z":
            answers.append(answer[0])
        assert b"C" in answers and b"E" not in answers, answers
        records = [it for it in cluster.log("node0").splitlines() if "AUDIT: OBJECT" in it and "public.cards" in it]
        expect(records, f'"{statement}" ran after "{change}", and has no record')


def truncate():
    attempt("truncate cards", WATCH)


def copy():
    attempt("copy cards from stdin", WATCH)


def after_a_wait():
    attempt("truncate cards", f"alter table cards add holder text; {WATCH}", waits=True)


def control():
    attempt("delete from cards", WATCH), attempt("truncate cards", "select 1", is_watched_at_first=True)


main(truncate, copy, after_a_wait, control)
