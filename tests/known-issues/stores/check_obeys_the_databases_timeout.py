"""`tidepool check` can't check a large table of a database that has a `transaction_timeout`, and calls that a
problem.

After `ALTER DATABASE ... SET transaction_timeout`, every check of a sound cluster ends with "could not be checked:
57014" and exit
status 1, for each table that takes longer. The command has no flag to lift the limit. The script uses 50 ms. A
usual 30 s should do the same
to a larger table. A `statement_timeout` does no harm (case `statement_timeout`, right today).

Promise: `check` compares all trees and indexes, and exits 1 on a problem (O5).

Cause (read): `Task::Query` (server/src/node/tasks.rs) runs the tool's statements in a session with the settings of
the database and of the
role `tidepool`. Nothing lifts the new `transaction_timeout` there.

Should: the check is not bound by the applications' timeouts, and exits 0.
"""

from harness import Cluster, expect, main


def scenario(setting):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        cluster.connect().ok(f"""create table entries (id int primary key, memo text unique);
            insert into entries select n, md5(n::text) from generate_series(1, 400000) n; {setting}""")
        done = cluster.cli("check", "--dir", cluster.dir)
        expect(done.returncode == 0, f"the check of a sound cluster says: {done.stdout}{done.stderr}")


def statement_timeout():
    scenario("alter database tidepool set statement_timeout = '50ms'")


def transaction_timeout():
    scenario("alter database tidepool set transaction_timeout = '50ms'")


def control():
    scenario("")


main(transaction_timeout, statement_timeout, control)
