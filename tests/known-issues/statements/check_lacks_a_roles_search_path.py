"""`tidepool check` fails for a sound table whose index calls a function that needs a role's `search_path`.

Cause: the check computes the index's keys under its own search_path, and gets 42883.

Should: the check passes.
"""

from harness import PASSWORD, Cluster, expect, main


def run(callee):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        cluster.connect().ok(f"""create user ledger password '{PASSWORD}'; create schema core authorization ledger;
            alter role ledger set search_path = core""")
        cluster.connect(user="ledger").ok(f"""
            create function cents(x numeric) returns numeric immutable language sql as 'select round(x, 2)';
            create function fee(amount numeric) returns numeric immutable language plpgsql as
                'begin return {callee}(amount * 0.01); end';
            create table payments (id int primary key, amount numeric); create index on payments (fee(amount));
            insert into payments values (1, 100)""")
        done = cluster.cli("check")
        expect(not done.returncode, (done.stdout + done.stderr).strip())


def without_its_schema():
    run("cents")


def control():
    run("core.cents")


main(without_its_schema, control)
