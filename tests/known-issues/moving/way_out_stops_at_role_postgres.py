"""The two lines of "Out again" in docs/moving.md fail for a bank that moved in with `import --follow`.

The import copies the source's role `postgres`. Every new PostgreSQL has one too, so the first line stops with 'role
"postgres" already exists', and the roles after it in the alphabet, all memberships and all
roles' settings are left out. The second line then stops at the first policy or grant that names such a role. That
is after the rows, so the database looks complete, but lacks its grants.

Promise: M7, moving.md: "With the roles and `--create`, owners, privileges, settings and the order of text all come
along".

Cause (proved by `control`): the recipe has ON_ERROR_STOP, and `Access::roles` in
crates/app/tools/import/src/access.rs creates `postgres`.

Should: the manual's lines work. If the manual is what changes, change `RECIPE` with it.
"""

import os
import subprocess

from _moving import SMALL, cut_over
from _postgres import postgres
from harness import PASSWORD, PORT, Cluster, expect, main

RECIPE = """pg_dumpall -h 127.0.0.1 -p {new} -U tidepool --roles-only | psql -q -v ON_ERROR_STOP=1 -h 127.0.0.1 \
-p {old} -U postgres postgres
pg_dump -h 127.0.0.1 -p {new} -U tidepool --create ledger | psql -q -o /dev/null -v ON_ERROR_STOP=1 -h 127.0.0.1 \
-p {old} -U postgres postgres"""
LEDGER = (
    "create role teller login; create table accounts (id int primary key); insert into accounts "
    "values (1); grant select on accounts to teller"
)


def scenario(moved_in):
    with Cluster(**SMALL) as cluster:
        cluster.connect().ok("create database ledger")
        if moved_in:
            with postgres() as source:
                source.ok(LEDGER)
                assert cut_over(cluster, db="ledger")[0]
        else:
            cluster.connect(db="ledger").ok(LEDGER)
        with postgres():
            for line in RECIPE.format(new=cluster.port, old=PORT + 499).splitlines():
                done = subprocess.run(
                    line, shell=True, env=dict(os.environ, PGPASSWORD=PASSWORD), capture_output=True, text=True
                )
                expect(done.returncode == 0, f"{line.split()[0]} | psql fails: {done.stderr.strip()}")


def after_moving_in():
    scenario(True)


def control():
    scenario(False)


main(after_moving_in, control)
