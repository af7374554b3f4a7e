"""(Minor.) A column that a system view has in PostgreSQL 15 should be readable, or be refused with 0A000.

`pg_prepared_statements` lacks `prepare_time` and `from_sql`, and `pg_settings` lacks `min_val`, `max_val`,
`reset_val`, `enumvals`, `category`, `pending_restart` and three more. Naming one gets 42703, as if the client had
misspelled it. 28 of psycopg 3's own tests of prepared statements fail for `prepare_time`. Of the 168 system
relations of version 15 that can be read, only these two and `information_schema.routines` lack columns.

Promise: PostgreSQL's answer, or 0A000 naming the feature; `pg_catalog` has what drivers read
(docs/compatibility.md).

Cause (read): the lists of columns in crates/sql/session/src/views.rs.
"""

from harness import Cluster, expect, main


def read(view, *columns):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok("prepare one as select 1")
        answers = {column: client.query(f"select {column} from {view}")[-1].state for column in columns}
        failed = {column: state for column, state in answers.items() if state not in (None, "0A000")}
        expect(not failed, f"{view} has no such columns: {failed}")


def prepared_statements():
    read("pg_prepared_statements", "prepare_time", "from_sql")


def settings():
    read("pg_settings", "min_val", "max_val", "reset_val", "enumvals", "category", "pending_restart")


def control():
    read("pg_settings", "name", "setting", "unit")


main(prepared_statements, settings, control)
