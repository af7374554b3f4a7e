"""One very long statement makes a node drop other sessions' audit records, though the log never stalls.

What a user sees: a loader whose writes are audited sends INSERTs of 20 MB (a message may have 40 MiB). Meanwhile a
clerk
reads a watched column, or an administrator runs GRANT. Some of those statements run and have no line in the log.
The log is
a plain file on a healthy disk. All that remains is "the log stalled, and lost lines". A role needs no right at all
to
cause it: the line of a refused DDL statement is never cut short either (case `refused_ddl`).

Promise: A8 (DDL and grants are logged) and A9 (a record is written before the statement reads). docs/audit-trail.md
allows
a loss only "if the log stalls".

Cause (read): `LogWriter::write` in crates/app/tidepool/src/log_writer.rs drops a line whenever the backlog holds
over 16 MiB.
It does not ask whether the writer has stalled. One long line fills the backlog by itself, and every thread that
gets the mutex
before the writer does loses its line.

Should: while the log takes what it is given, a session waits for room, and no line is dropped.

It is a race, which shows within seconds.
"""

import re
import threading
import time

from harness import PASSWORD, Cluster, expect, main


def attempt(long_statement, numbered, pattern):
    with Cluster(nodes=1, flags=["--threads", 4]) as cluster:
        admin = cluster.connect()
        admin.ok(f"""create user clerk password '{PASSWORD}'; create user loader password '{PASSWORD}'; create \
role auditor;
            create table cards (id int primary key, pin text); insert into cards values (1, '1111');
            create table scans (size int); grant insert on scans to loader;
            grant select on cards to clerk; grant select (pin) on cards to auditor;
            alter database tidepool set pgaudit.role = auditor; alter role loader set pgaudit.log = 'write'""")
        is_over, done, numbers = threading.Event(), [], iter(range(1_000_000, 9_000_000))

        def work(connection):
            while not is_over.is_set():
                number = next(numbers)
                connection.ok(numbered[1].format(number))
                done.append(number)
                time.sleep(0.002)

        loader = cluster.connect(user="loader")
        threads = [threading.Thread(target=work, args=[cluster.connect(user=numbered[0])]) for _ in range(numbered[2])]
        for thread in threads:
            thread.start()
        for _ in range(12):
            loader.query(long_statement)
            time.sleep(0.1)
        is_over.set()
        for thread in threads:
            thread.join()
        time.sleep(1)
        logged = {int(it) for it in re.findall(pattern, cluster.log("node0"))}
        missing = sorted(set(done) - logged)
        assert len(done) > 100 and logged, "too little ran"
        print(len(done), "statements ran")
        expect(
            not missing,
            (
                f"{len(missing)} of {len(done)} statements ran and left no line, such as: "
                f"{numbered[1].format(missing and missing[0])}"
            ),
        )


READS = ("clerk", "select pin from cards where id <> {}", 8), r"AUDIT: OBJECT.*id <> (\d{7})"
DDL = ("tidepool", "create role r{}", 4), r"ddl.*create role r(\d{7})"


def insert(size):
    return "insert into scans values (length('" + "x" * size + "'))"


def reads_beside_a_long_insert():
    attempt(insert(20_000_000), *READS)


def refused_ddl():
    attempt("drop table " + "x" * 20_000_000, *READS)


def ddl_beside_a_long_insert():
    attempt(insert(20_000_000), *DDL)


def control():
    attempt(insert(2_000_000), *READS)


main(reads_beside_a_long_insert, refused_ddl, ddl_beside_a_long_insert, control)
