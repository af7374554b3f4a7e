"""An ordinary role that set `pgaudit.role` or `pgaudit.log` for itself under 0f2cabe1 is not audited after the
upgrade.

What a user sees: 0f2cabe1 takes `pgaudit.` settings for an application's own, so any role may store one by ALTER
ROLE. After the
upgrade an administrator turns the trail on as docs/audit-trail.md says. The role's own choice outranks that, and
its reads leave no
record. CHANGELOG.md says that stored settings now take effect, but not that ordinary roles may have chosen them. In
PostgreSQL 15
only a superuser may store a setting of a module that is not loaded, for this reason.

Promise: A9 (only superusers set it).

Cause (read): `load_settings` in crates/sql/session/src/settings/defaults.rs trusts every stored setting.

Should: the role is audited, or the upgrade or the administrator's statement warns of the stored setting by name.

EARLIER names the program of 0f2cabe1.
"""

import os

import harness
from harness import PASSWORD, TIDEPOOL, Cluster, expect, main

NEW, OLD = TIDEPOOL, os.environ["EARLIER"]


def attempt(own_choice, watching):
    harness.TIDEPOOL = OLD
    with Cluster(nodes=1) as cluster:
        cluster.connect().ok(f"""create user clerk password '{PASSWORD}'; create role auditor; create table \
cards (pin text);
            insert into cards values ('4711'); grant select on cards to clerk; grant select (pin) on cards to \
auditor""")
        cluster.connect(user="clerk").ok(own_choice)
        cluster.cli("down", "--dir", cluster.dir, check=True)
        harness.TIDEPOOL = NEW
        before = len(cluster.log("node0"))
        cluster.up()
        cluster.connect().ok(watching)
        assert cluster.connect(user="clerk").one("select pin from cards") == "4711"
        lines = cluster.log("node0")[before:].splitlines()
        is_told = any("AUDIT:" in it or "WARN" in it and "pgaudit" in it for it in lines)
        expect(is_told, f'after "{own_choice}", the clerk read the table with no record')


BY_COLUMN, BY_ROLE = "alter database tidepool set pgaudit.role = auditor", "alter role clerk set pgaudit.log = 'read'"


def by_column():
    attempt("alter role clerk set pgaudit.role = ''", BY_COLUMN)


def by_role():
    attempt("alter role clerk in database tidepool set pgaudit.log = 'none'", BY_ROLE)


def control():
    attempt("alter role clerk set app.theme = 'dark'", BY_COLUMN)


main(by_column, by_role, control)
