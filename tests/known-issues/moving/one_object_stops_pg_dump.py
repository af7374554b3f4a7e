"""Whatever tidepool lets one create, pg_dump can dump. This column stops the dump of its whole database.

`column_named_system_user` needs the pg_dump of PostgreSQL 15, the version that tidepool reports.
"""

import subprocess

from harness import PASSWORD, Cluster, expect, main


def dumps(schema, program="pg_dump"):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        answer = cluster.connect().query(schema)[-1]
        if answer.state == "0A000":
            return
        assert not answer.state, answer
        done = subprocess.run(
            [program, f"postgres://{cluster.user}:{PASSWORD}@{cluster.endpoint()}/{cluster.database}"],
            capture_output=True,
            text=True,
        )
        expect(not done.returncode, done.stderr.strip())


def column_named_system_user():
    dumps('create table logins ("system_user" boolean)', "/usr/lib/postgresql/15/bin/pg_dump")


def control():
    dumps("create type versions as range (subtype = int); create table logins (is_system_user boolean)")


main(column_named_system_user, control)
