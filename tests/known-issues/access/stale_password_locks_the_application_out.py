"""Clients that still retry with an old password lock out the one that has the right password, if they share its
address.

What a user sees: a role's password is changed, and one forgotten process goes on reconnecting with the old one, on
four
connections. Behind HAProxy or NAT, or on one host, it has the same address as the updated application. That
application
connects as examples/psycopg and examples/node-postgres do: with a time limit of 5 s, and again after 50 ms. Each of
its logins
times out, though its password is right. The examples give up after a minute, with the payment not made.

Promise: A1, docs/operations.md: "No one is locked out". (throttle.rs says why: "anyone could then lock out an
application behind a proxy".)

Cause (read; the control shows that the wrong passwords decide): `Throttle::judge` in
crates/sql/pgwire/src/throttle.rs holds
back a right password's verdict too, for up to `LONGEST_PAUSE`. That is 5 s, just the examples' time limit. The
right password
clears the count, but the seven failures that bring the pause back to 5 s fit into the 5 s that it waits.

Should: a client with the right password and the example's time limit logs in within 40 s. The limit is read from
the example.
"""

import re
import threading
import time

from harness import Cluster, expect, main
from pgwire import Lost

with open("examples/psycopg/pay.py") as f:
    TIME_LIMIT = int((re.findall(r"connect_timeout=(\d+)", f.read()) or [60])[0])


def attempt(others_password):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        cluster.connect().ok(
            "create user payments password 'old-password'; alter user payments password 'new-password'"
        )
        is_over = threading.Event()

        def reconnect():
            while not is_over.wait(0.05):
                try:
                    cluster.connect(user="payments", password=others_password).close()
                except Lost:
                    pass

        for _ in range(4):
            threading.Thread(target=reconnect, daemon=True).start()
            time.sleep(1.2)
        deadline, waits = time.time() + 40, []
        try:
            while time.time() < deadline:
                began = time.time()
                try:
                    cluster.connect(user="payments", password="new-password", timeout=TIME_LIMIT).close()
                except Lost as lost:
                    if str(lost) != "timed out":
                        raise
                waits.append(round(time.time() - began, 3))
                if waits[-1] < TIME_LIMIT:
                    return print("logged in after", waits)
                time.sleep(0.05)
            expect(
                False,
                f"all {len(waits)} logins with the right password ran into the time limit of {TIME_LIMIT} s: {waits}",
            )
        finally:
            is_over.set()


def old_password():
    attempt("old-password")


def control():
    attempt("new-password")


main(old_password, control)
