"""A database's `statement_timeout` ends every replication stream after that long. A transaction that takes longer
to apply never gets through.

Most banks set one for the whole server, and `tidepool import` carries it to the target's database. PostgreSQL does
not apply it to START_REPLICATION.
- `idle_stream`: pg_recvlogical is cut off with "canceling statement due to statement timeout", though nothing is
  happening.
- `way_back`: a month-end batch lifts the limit for itself, and commits. The old PostgreSQL is cut off while it
  applies that, starts it again, and so on for ever. It gets no later commit either.

Promise: C1, C4 and M6; settings.md says that the timeouts "work as in PostgreSQL".

Cause (read; of four timeouts only this one does it): crates/sql/pgwire/src/connection.rs starts the statement's
timer for each query, and nothing stops it for `replication::stream`.

Should: leave a stream alone, as PostgreSQL does.
"""

import subprocess
import time

from _moving import SMALL, cut_over, eventually, old
from _postgres import postgres
from harness import PASSWORD, Cluster, expect, main


def stream(limit):
    with Cluster(**SMALL) as cluster:
        cluster.connect().ok(f"alter database {cluster.database} set statement_timeout = '{limit}'")
        line = [
            "pg_recvlogical",
            "-d",
            f"postgres://{cluster.user}:{PASSWORD}@{cluster.endpoint()}/{cluster.database}",
            "--slot",
            "look",
        ]
        subprocess.run([*line, "--create-slot", "--plugin", "test_decoding"], check=True)
        try:
            ended = subprocess.run(
                [*line, "--start", "--no-loop", "--file", "-"], capture_output=True, text=True, timeout=6
            ).stderr
        except subprocess.TimeoutExpired:
            ended = None
        expect(ended is None, f"the stream has ended: {ended}")
        time.sleep(0.5)
        subprocess.run([*line, "--drop-slot"])


def month_end(limit):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(
            "create table interest (account int primary key, ref uuid unique default gen_random_uuid(), "
            "amount numeric); create table payments (id int primary key)"
        )
        source.ok(f"alter database bank set statement_timeout = '{limit}'")
        assert cut_over(cluster, "--way-back")[0]
        new, back = cluster.connect(timeout=120), old()
        new.ok("set statement_timeout = 0")
        new.ok("insert into interest (account, amount) select g, 0.01 from generate_series(1, 600000) g")
        new.ok("insert into payments values (1)")
        began = time.time()
        expect(
            eventually(lambda: back.ok("table payments"), 60),
            "PostgreSQL has neither the batch nor the payment after it, a minute later",
        )
        print(f"waited {time.time() - began:.0f} s")


def idle_stream():
    stream("2s")


def way_back():
    month_end("1s")


def control():
    stream("0"), month_end("0")


main(idle_stream, way_back, control)
