"""The audit trail logs a password that is passed to a routine, if the routine's name is longer than 63 bytes or
follows an escape in a block's string.

Promise: A8, and docs/audit-trail.md ("or in a routine that it calls").

Cause: `may_call_with_password` (session/src/audit/passwords.rs) compares the words of the raw text with stored
names.
`Session::passes_password` uses it for CALL too, in place of the procedure that is already bound.

Should: no line has the password.
"""

import time

from harness import Cluster, main, same


def logs(name, statement):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        admin = cluster.connect()
        admin.ok(f"""create role teller; create procedure {name}(password text) language plpgsql as
                     $$ begin execute format('alter role teller password %L', $1); end $$; set pgaudit.log = 'all'""")
        admin.ok(statement.replace("%", name))
        admin.ok("select 'the end'")
        deadline = time.time() + 10
        while "the end" not in cluster.log("node0"):
            assert time.time() < deadline
            time.sleep(0.05)
        same("lines with the password", sum("sesame" in line for line in cluster.log("node0").splitlines()), 0)


def long_name():
    logs("set_secret_" + "x" * 60, "call %('sesame')")


def escaped_line_break():
    logs("set_secret", r"do E'begin perform 1; call\n%(''sesame''); end'")


def control():
    logs("set_secret", "call %('sesame')")


main(long_name, escaped_line_break, control)
