"""Dumps restore both ways with owners and privileges.

The source is PostgreSQL 17 or later, and uses nothing that 15 lacks. Its dumps spell ordinary grants in newer words:
every membership has `WITH INHERIT TRUE GRANTED BY`, and what is left of GRANT ALL after a REVOKE names MAINTAIN.
"""

import os
import subprocess

from _postgres import needs_postgresql, postgres
from harness import PASSWORD, PORT, Cluster, main, same

needs_postgresql(17)


def run(grants):
    with Cluster(nodes=1) as cluster, postgres() as source:
        source.ok(f"create role tellers; create user app password 'p'; create table postings (id int); {grants}")
        theirs = ["-h", "127.0.0.1", "-p", str(PORT + 499), "-U", "postgres"]
        for dump in ["pg_dumpall", "--roles-only", *theirs], ["pg_dump", *theirs, "bank"]:
            subprocess.run(
                ["psql", "-qX", "-o", os.devnull, "-h", "127.0.0.1", "-p", str(PORT), "-U", "tidepool"],
                input=subprocess.check_output(dump),
                env=dict(os.environ, PGPASSWORD=PASSWORD),
            )
        same(
            "the application's INSERT after the restore",
            cluster.connect(user="app", password="p").query("insert into postings values (1)")[0].state,
            None,
        )


def membership():
    run("grant insert on postings to tellers; grant tellers to app")


def append_only_table():
    run("grant all on postings to app; revoke update, delete on postings from app")


def control():
    run("grant insert on postings to app")


main(membership, append_only_table, control)
