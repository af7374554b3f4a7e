"""What the scripts on moving in and out share."""

import time

from _postgres import SOURCE
from pgwire import Conn

SMALL = dict(nodes=1, flags=["--threads", 1])
OLD = f"postgres://postgres@{SOURCE}/bank"


def url(cluster, db="tidepool"):
    return f"postgres://tidepool@{cluster.endpoint()}/{db}"


def tool(cluster, *args, **more):
    """Runs a command, and shows it. Returns whether it succeeded, and all that it said."""
    done = cluster.cli(*args, **more)
    said = done.stdout + done.stderr
    print(f"$ tidepool {' '.join(map(str, args))}\n{said}[exit {done.returncode}]", flush=True)
    return done.returncode == 0, said


def cut_over(cluster, *flags, db="tidepool"):
    return tool(cluster, "import", OLD, "--to", url(cluster, db), "--follow", "--cut-over", *flags)


def go_back(cluster, *flags, db="tidepool", **more):
    return tool(cluster, "go-back", OLD, "--from", url(cluster, db), *flags, **more)


def old():
    """A superuser's session on PostgreSQL that may write, even while the database is closed."""
    conn = Conn(SOURCE, "postgres", db="bank")
    conn.ok("set default_transaction_read_only = off")
    return conn


def eventually(holds, seconds=20):
    end = time.time() + seconds
    while not holds():
        if time.time() > end:
            return False
        time.sleep(0.1)
    return True
