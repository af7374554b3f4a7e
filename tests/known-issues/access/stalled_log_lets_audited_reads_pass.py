"""While a node's log is stalled, audited statements go on, and most of them never get a record. (Known issue K7.)

What a user sees: the reader of a node's standard error stops for a while. A clerk reads a watched column meanwhile,
and gets every
answer. Any client can fill the 16 MiB that the node holds with a few long statements, and what it does after that
is never
logged. PostgreSQL's sessions wait for a stalled log, so there no audited statement runs unrecorded.
docs/audit-trail.md states
the limit, so this is by design; the script shows that it does let a role do more than PostgreSQL would.

Promise: A9 (a record is written before the statement reads or writes a row).

Cause (read): `LogWriter::write` in crates/app/tidepool/src/log_writer.rs treats audit lines like any others.

Should: a statement whose record can be neither written nor held waits, or fails.
"""

import re
import subprocess
import threading
import time

from harness import PASSWORD, Cluster, expect, main
from pgwire import Lost


def attempt(stalls):
    with Cluster(nodes=1) as cluster:
        cluster.connect().ok(f"""create user clerk password '{PASSWORD}'; create role auditor;
            create table cards (id int primary key, pin text); insert into cards values (1, '4711');
            grant select on cards to clerk; grant select (pin) on cards to auditor; alter database tidepool set \
pgaudit.role = auditor""")
        argv = cluster.processes()["node0"]["argv"]
        cluster.kill("node0")
        node, lines, may_read = subprocess.Popen(argv, stderr=subprocess.PIPE), [], threading.Event()

        def keep_reading():
            for line in node.stderr:
                lines.append(line[:400].decode(errors="replace"))
                may_read.wait()

        may_read.set()
        threading.Thread(target=keep_reading, daemon=True).start()
        try:
            for attempts_left in reversed(range(150)):
                try:
                    clerk = cluster.connect(user="clerk", timeout=5)
                    break
                except Lost:
                    assert attempts_left
                    time.sleep(0.2)
            if stalls:
                may_read.clear()
            answered = []
            try:
                for _ in range(20):
                    clerk.query("select pin from cards /*" + " " * 1_000_000 + "*/")
                answered += [
                    number
                    for number in range(1000, 1100)
                    if clerk.query(f"select pin from cards where id <> {number}")[-1].rows
                ]
            except Lost:
                pass
            may_read.set()
            time.sleep(2)
            missing = set(answered) - {int(it) for it in re.findall(r"AUDIT: OBJECT.*id <> (\d+)", "".join(lines))}
            expect(not missing, f"{len(missing)} of {len(answered)} reads were answered, and never recorded")
        finally:
            node.kill()
            node.wait()


def stalled():
    attempt(True)


def control():
    attempt(False)


main(stalled, control)
