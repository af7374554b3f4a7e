"""`pg_dump --inserts` of PostgreSQL 15 stops at a column named `system_user`.

Cause: it selects the column without quotes, and that parses as the function of later versions
(`query/src/later_keyword.rs`).

Should: dump the table, as without `--inserts`.
"""

import subprocess

from harness import PASSWORD, Cluster, expect, main


def dumps(*flags):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        cluster.connect().ok('create table logins ("system_user" boolean)')
        url = f"postgres://{cluster.user}:{PASSWORD}@{cluster.endpoint()}/{cluster.database}"
        done = subprocess.run(["/usr/lib/postgresql/15/bin/pg_dump", *flags, url], capture_output=True, text=True)
        expect(not done.returncode, done.stderr.strip())


def with_inserts():
    dumps("--inserts")


def control():
    dumps()


main(with_inserts, control)
