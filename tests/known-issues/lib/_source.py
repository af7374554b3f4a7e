"""What the scripts about `import --follow` and the way back share."""

import time

from _postgres import SOURCE, command
from pgwire import Conn

OLD = f"postgres://postgres@{SOURCE}/bank"
SMALL = dict(nodes=1, flags=["--threads", 2], cache_mib=128)


def show(done):
    said = done.stdout + done.stderr
    print("".join("  | " + line + "\n" for line in said.splitlines()), end="")
    return said


def cut_over(cluster, *flags):
    done = cluster.cli(*command(cluster, "--follow", "--cut-over", *flags))
    return done.returncode, show(done)


def go_back(cluster, *flags, timeout=200):
    done = cluster.cli(
        "go-back", OLD, "--from", f"postgres://tidepool@{cluster.endpoint()}/tidepool", *flags, timeout=timeout
    )
    return done.returncode, show(done)


def old():
    """A superuser's session on the PostgreSQL that may write."""
    c = Conn(SOURCE, "postgres", db="bank")
    c.ok("set default_transaction_read_only = off")
    return c


def large(table):
    """SQL for 9,000 rows that take a block each, 70 MB in all. A cutover or a return compares only tables under 64
    MB."""
    return f"""create table {table} (id int primary key, ref int not null, amount int not null default 100, memo \
text not null) with (fillfactor = 10);
        insert into {table} select g, -g, 100, repeat('x', 500) from generate_series(1, 9000) g"""


def within(seconds, holds):
    deadline = time.time() + seconds
    while not holds():
        if time.time() > deadline:
            return False
        time.sleep(0.1)
    return True


def last_error(c):
    lines = [line for line in open(c.one("show data_directory") + "/log", errors="replace") if "ERROR" in line]
    return lines[-1].split("ERROR:")[1].strip() if lines else None
