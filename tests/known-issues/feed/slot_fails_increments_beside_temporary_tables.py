"""A deferred increment should commit whatever DDL is done to other tables. 0.6 commits all of these.

Now, once the database has a slot, a session that has a temporary table gets "40001 the transaction must run again,
because definitions have changed" at COMMIT if an unrelated table is made or dropped at that moment. No publication
changes. The error is an internal one, which a second run is meant to hide.

Promise: docs/increments.md admits a 40001 for a deferred increment only "if the table's publications
have changed since the increment".

Cause (read): `confirm_shared_increments` (catalog/src/feed/recording.rs) makes a premise of the
definitions (`rely_on_definitions_until_commit`, txn gate.rs), without asking whether the commit can run again. With
temporary objects `CatalogSession::reliance` is the whole database, so any DDL refutes it.
"""

import collections
import threading
import time

from harness import Cluster, expect, main


def run(setting, noise, has_slot=True, scratch="create temp table scratch (i int) on commit drop", login="select 1"):
    with Cluster() as cluster:
        admin, errors, end = cluster.connect(), collections.Counter(), time.time() + 4
        admin.ok(
            "create table fees (id int primary key, total int); insert into fees values (1, 0); "
            "create publication p for table fees"
        )
        if has_slot:
            admin.ok("select pg_create_logical_replication_slot('s', 'pgoutput')")

        def repeat(node, login, statements):
            c = cluster.connect(node)
            c.ok(f"set tidepool.increments = {setting}; {login}")
            while time.time() < end:
                for sql in statements:
                    answer = c.query(sql)[-1]
                    if answer.state:
                        c.ok("rollback")
                        break
                errors[f"{sql}: {answer}" if answer.state else "ok"] += 1

        payment = ["begin", scratch, "update fees set total = total + 1 where id = 1", "commit"]
        threads = [threading.Thread(target=repeat, args=(it % 3, login, payment)) for it in range(6)]
        threads.append(threading.Thread(target=repeat, args=(0, "select 1", [*noise, "select pg_sleep(0.01)"])))
        for it in threads:
            it.start()
        for it in threads:
            it.join()
        expect(set(errors) == {"ok"}, dict(errors))


DDL = ["create table other (i int)", "drop table other"]


def scratch_table():
    run("deferred", DDL)


def idle_temporary_table():
    run("deferred", DDL, scratch="select 1", login="create temp table scratch (i int)")


def control():
    (
        run("deferred", DDL, has_slot=False),
        run("committing", DDL),
        run("deferred", []),
        run("deferred", DDL, scratch="select 1"),
    )


main(scratch_table, idle_temporary_table, control)
