"""The audit trail logs a password that nothing in its statement or routines calls one.

Here it goes into a setting, from which the next statement gives it to a role.

Cause: a statement's strings are hidden only if it, or a routine that it calls, mentions a password.

Should: no line of the log has the password.
"""

import time

from harness import Cluster, main, same


def run(setting):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        admin = cluster.connect()
        admin.ok("create user teller; set pgaudit.log = 'all'")
        admin.ok(f"select set_config('{setting}', 'sesame', false)")
        admin.ok(f"do $$ begin execute format('alter role teller password %L', current_setting('{setting}')); end $$")
        cluster.connect(user="teller", password="sesame")
        admin.ok("select 'the end'")
        deadline = time.monotonic() + 30
        while "the end" not in cluster.log("node0"):
            assert time.monotonic() < deadline, "the trail lacks the last statement"
            time.sleep(0.05)
        same("lines with the password", [line for line in cluster.log("node0").splitlines() if "sesame" in line], [])


def under_another_name():
    run("app.phrase")


def control():
    run("app.password")


main(under_another_name, control)
