"""Any role can watch other roles' loads, index builds and sessions, where PostgreSQL shows it nulls.

What a user sees: a role with no grant at all reads `pg_stat_progress_copy`, and sees which table another role is
loading and
how many rows it has sent. `pg_stat_progress_create_index` does the same for an index build, and `pg_stat_activity`
gives each
session's state, times and waits. `pg_database_size` answers for a database that the role may not connect to. No
row's value shows.

Promise: A3 (roles allow no more than PostgreSQL's).

Cause (read): `copy_progress`, `index_progress` and `postgres_activity` in crates/app/server/src/node/views.rs never
ask
`Viewer::may_watch`, but for the query and the address. `Session::size` in crates/sql/session/src/monitoring.rs
checks nothing.

Should: these are for the session's own role, `pg_monitor` and superusers. A database's size takes CONNECT.
"""

import contextlib
import os
import time

from harness import PASSWORD, Cluster, main, same
from pgwire import msg


@contextlib.contextmanager
def bank(grant=""):
    with Cluster(nodes=1) as cluster:
        admin, guest = cluster.connect(), "guest_" + os.urandom(3).hex()
        admin.ok(f"create user {guest} password '{PASSWORD}' {grant}; create table payroll (id int)")
        yield cluster, admin, cluster.connect(user=guest)


def first_row(connection, query):
    for _ in range(100):
        if rows := connection.ok(query):
            return rows[0]
        time.sleep(0.05)
    raise RuntimeError("no row")


def load(grant=""):
    with bank(grant) as (cluster, admin, guest):
        pid = admin.one("select pg_backend_pid()")
        admin.start("copy payroll from stdin")
        admin.read()
        admin.send(msg(b"d", b"1\n" * 100_000))
        time.sleep(1)
        seen = first_row(
            guest, f"select relid::regclass, tuples_processed from pg_stat_progress_copy where pid = {pid}"
        )
        same("whether another role's load is hidden, as " + str(seen), seen == (None, None), not grant)


def index_build():
    with bank() as (cluster, admin, guest):
        writer, pid = cluster.connect(), admin.one("select pg_backend_pid()")
        writer.ok("begin; insert into payroll values (1)")
        admin.start("create index concurrently on payroll (id)")
        seen = first_row(guest, f"select relid::regclass, phase from pg_stat_progress_create_index where pid = {pid}")
        same("another role's index build", seen, (None, None))


def sessions():
    with bank() as (cluster, admin, guest):
        pid = admin.one("begin; select pg_backend_pid()")
        same(
            "another role's session",
            guest.ok(f"select state, xact_start, query_start from pg_stat_activity where pid = {pid}"),
            [(None,) * 3],
        )


def database_size():
    with bank() as (cluster, admin, guest):
        admin.ok(f"revoke connect on database {cluster.database} from public")
        same(
            "the size of a closed database",
            guest.query("select pg_database_size(current_database())")[-1].state,
            "42501",
        )


def control():
    load("in role pg_monitor")


main(load, index_build, sessions, database_size, control)
