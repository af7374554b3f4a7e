"""The audit trail logs a password that nothing in its statement or routines calls one.

Here it goes into a setting or a table, from which the next statement gives it to a role.

Cause: a statement's strings are hidden only if it, or a routine that it calls, mentions a password.

Should: no line of the log has the password.
"""

import time

from harness import Cluster, main, same


def run(keeping, reading):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        admin = cluster.connect()
        admin.ok("create user teller; create table kept (phrase text, password text); set pgaudit.log = 'all'")
        admin.ok(keeping)
        admin.ok(f"do $$ begin execute format('alter role teller password %L', {reading}); end $$")
        cluster.connect(user="teller", password="sesame")
        admin.ok("select 'the end'")
        deadline = time.monotonic() + 30
        while "the end" not in cluster.log("node0"):
            assert time.monotonic() < deadline, "the trail lacks the last statement"
            time.sleep(0.05)
        same("lines with the password", [line for line in cluster.log("node0").splitlines() if "sesame" in line], [])


def in_a_setting():
    run("select set_config('app.phrase', 'sesame', false)", "current_setting('app.phrase')")


def in_a_table(column="phrase"):
    run(f"insert into kept ({column}) values ('sesame')", f"(select {column} from kept)")


def control():
    in_a_table("password")


main(in_a_setting, in_a_table, control)
