"""`go-back` reopens PostgreSQL with a policy's condition or a privilege on a type that tidepool took away.

Cause: it compares neither.

Should: stop, as it does for a privilege on a table, or take the right away there too.
"""

from _moving import SMALL, cut_over, go_back, old
from _postgres import postgres
from harness import Cluster, main, same


def run(give, take, has_it):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(f"""create user app; create user teller; create table accounts (id int primary key);
            alter table accounts owner to app, enable row level security; {give}""")
        assert cut_over(cluster, "--way-back")[0]
        assert cluster.connect().one(f"{take}; select {has_it}") == "f"
        has_returned, said = go_back(cluster)
        if has_returned:
            same(f"on PostgreSQL, {has_it}", old().one(f"select {has_it}"), "f")
        else:
            assert "--accept-old-rights" in said, "go-back failed for another reason"


def policy():
    run(
        "create policy everything on accounts to teller using (true)",
        "alter policy everything on accounts using (id = 1)",
        "exists (select from pg_policies where qual = 'true')",
    )


def privilege_on_a_type():
    run(
        "create type grade as enum ('a'); revoke usage on type grade from public; grant usage on type grade to teller",
        "revoke usage on type grade from teller",
        "exists (select from pg_type where typacl::text ~ 'teller')",
    )


def control():
    run(
        "grant select on accounts to teller",
        "revoke select on accounts from teller",
        "has_table_privilege('teller', 'accounts', 'select')",
    )


main(policy, privilege_on_a_type, control)
