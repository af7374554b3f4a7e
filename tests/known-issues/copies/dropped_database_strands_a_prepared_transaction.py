"""A transaction that is prepared while DROP DATABASE runs can never be finished. If it has an id, every outbox of
the cluster stops for good.

DROP DATABASE looks for sessions and prepared transactions only at its start, and clients may still log in until it
commits. One that reconnects then,
as a pool does after WITH (FORCE), can prepare a transaction that has used no table. Both PREPARE and DROP succeed.
From then on ROLLBACK PREPARED gets
0A000 "belongs to another database" everywhere, also for a superuser, and `pg_prepared_xacts` lists it for ever. Its
id stays "in progress", so the
xmin of `pg_current_snapshot()` never rises again, in any database. Restarts and restores keep it. It is a race, for
which the script has
a second or so: the database has 1,500 tables. In PostgreSQL the login waits for the DROP.

Promises: X3 (its role or a superuser can end it), T13.

Cause (read): `close_database` in crates/sql/ddl/src/database.rs lists the prepared transactions before it closes
anything. It then waits only for those
that have entered a table lock, and `prepare_work` in crates/sql/session/src/two_phase.rs enters none for its
database.

Should: the login, the PREPARE or the DROP fails or waits, or the transaction can be finished afterwards. xmin goes
on rising.
"""

import threading
import time

from harness import Cluster, expect, main
from pgwire import Lost


def drop(is_during):
    with Cluster() as cluster:
        admin = cluster.connect()
        admin.ok("create database branch")
        client = cluster.connect(db="branch")
        for first in range(0, 1500, 100):
            client.ok(";".join(f"create table t{it} (id int)" for it in range(first, first + 100)))
        client.close()
        time.sleep(0.5)
        answers = []
        dropping = threading.Thread(target=lambda: answers.extend(admin.query("drop database branch with (force)")))
        if is_during:
            dropping.start()
            time.sleep(0.1)
        try:
            client = cluster.connect(1, db="branch")
            print(client.query("begin; select pg_current_xact_id(); prepare transaction 'late'")[-1])
            client.close()
        except Lost as why:
            print("the client was turned away:", why)
        if not is_during:
            dropping.start()
        dropping.join(20)
        print("DROP DATABASE:", answers)
        other = cluster.connect(2)
        for gid, database in other.ok("select gid, database from pg_prepared_xacts"):
            answer = cluster.connect(db=database).query(f"rollback prepared '{gid}'")[-1]
            expect(not answer.state, f'a superuser cannot finish "{gid}", of the database {database}: {answer}')
        dropping.join()
        later = int(other.one("select pg_current_xact_id()"))
        time.sleep(1)
        xmin = int(other.one("select pg_snapshot_xmin(pg_current_snapshot())"))
        expect(xmin > later, f"xmin stays at {xmin}, though {later} has committed and no session has a transaction")


def prepared_during_the_drop():
    drop(is_during=True)


def control():
    drop(is_during=False)


main(prepared_during_the_drop, control)
