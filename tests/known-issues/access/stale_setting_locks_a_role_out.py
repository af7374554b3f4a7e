"""A stored setting that no longer applies keeps a role from logging in with libpq, where PostgreSQL only warns.

What a user sees: `ALTER ROLE migrator SET role = owner`, and later `REVOKE owner FROM migrator`, or `owner` is
renamed or
dropped. From then on psql, pg_dump and all else on libpq fail for that role: "expected authentication request from
server, but
received N". If the setting is the database's, that goes for every role, superusers too, until someone resets it
from another
database. PostgreSQL 15 and 18 log the role in, with a warning.

Promise: A1 and PostgreSQL's protocol, in which a notice comes only after AuthenticationOk.

Cause (read): `load_settings` in crates/sql/session/src/settings/defaults.rs sends its warning from within
`Session::start`.
`Login::admit` in crates/sql/pgwire/src/login.rs sends AuthenticationOk only after that.

Should: the role logs in, and gets the warning after AuthenticationOk.
"""

import glob
import os
import subprocess

from harness import PASSWORD, Cluster, expect, main

PSQL = (os.environ.get("PG_BIN") or max(glob.glob("/usr/lib/postgresql/*/bin"), default="")) + "/psql"


def attempt(setting, change, as_superuser=False):
    with Cluster(nodes=1) as cluster:
        admin, suffix = cluster.connect(), os.urandom(3).hex()
        names = dict(user="migrator_" + suffix, owner="owner_" + suffix, database=cluster.database)
        admin.ok(
            (
                f"create role {{owner}}; create user {{user}} password '{PASSWORD}' in "
                f"role {{owner}}; {setting}; {change}"
            ).format(**names)
        )
        user = cluster.user if as_superuser else names["user"]
        done = subprocess.run(
            [PSQL, "-XAtw", f"postgres://{user}@{cluster.endpoint()}/{cluster.database}", "-c", "select 1"],
            env=dict(os.environ, PGPASSWORD=PASSWORD),
            capture_output=True,
            text=True,
            timeout=30,
        )
        expect(done.stdout.strip() == "1", f"{user} cannot log in: {done.stderr.strip()}")


OF_ROLE, OF_DATABASE = "alter role {user} set role = {owner}", "alter database {database} set role = {owner}"


def revoked():
    attempt(OF_ROLE, "revoke {owner} from {user}")


def renamed():
    attempt(OF_ROLE, "alter role {owner} rename to {owner}_old")


def not_a_member_of_the_databases_role():
    attempt(OF_DATABASE, "revoke {owner} from {user}")


def superuser():
    attempt(OF_DATABASE, "drop role {owner}", as_superuser=True)


def control():
    attempt(OF_ROLE, "select 1")


main(revoked, renamed, not_a_member_of_the_databases_role, superuser, control)
