"""While the stores' disks hang, commits that went to the sequencer get no answer, however long that lasts.

What a user sees. The disks of two stores hang. A commit in its own node's log gets 08007 after 10 s, as promised.
But one that was
forwarded, as commits on a hot row are, waits until the disks are back. `statement_timeout` does not end that, and
it waits for no lock.
These may be some of the requests that had no answer in 90 s (K21).

Promise. F5, docs/guarantees.md: "A request waits without bound only for a lock. Otherwise it fails after 10 s of
recovery or of a log
that does not sync, or 30 s of waiting for a page." The known issue about timeouts (K35) is for 10 s at most.

Cause (read; `tidepool_activity` shows the wait as `commit`). The bound comes from `Services::stall`
(compute/node/src/services.rs), which
looks only at the shard's own log. A shard whose commits are all forwarded has no append of its own under way.
`Transaction::due`
(transactions/overdue.rs) bounds a commit only at `Stage::Validating`, and not at `Following`, `Stamping` or
`Forwarded`.
The sequencer's node fails its own transactions, and tells the forwarders nothing. `Sequencer::release_in_order`
also goes on adding
records to a log that has stalled, where they could still have been declined.

Should: every such commit gets 08007 or 57P03 within its bound.
The script delays the stores' syncs with strace.
"""

import contextlib
import subprocess
import threading
import time

from harness import Cluster, expect, main
from pgwire import Lost

STALL = 45
SCHEMA = """create table accounts (id int primary key, balance bigint); create table entries (account int, \
balance bigint);
    insert into accounts select g, 0 from generate_series(0, 99) g;
    create function post(whom int) returns void language plpgsql as $$ declare new bigint; begin
        update accounts set balance = balance + 1 where id = whom returning balance into new;
        insert into entries values (whom, new); end $$"""


@contextlib.contextmanager
def hung_disks(cluster):
    pids = ",".join(str(cluster.processes()[name]["pid"]) for name in ("store1", "store2"))
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-p",
            pids,
            "-e",
            "trace=fsync,fdatasync",
            "-e",
            "inject=fsync,fdatasync:delay_enter=100s",
        ]
    )
    try:
        yield
    finally:
        tracer.kill()


def stall_under(statement, timeout=0):
    with Cluster(3, flags=["--threads", 1]) as cluster:
        cluster.connect().ok(SCHEMA)
        asked, is_over = {}, threading.Event()

        def post(client):
            connection = cluster.connect(client % 3, timeout=120)
            connection.ok(f"set statement_timeout = {timeout}")
            while not is_over.is_set():
                asked[client] = time.time()
                try:
                    failed = connection.query(statement.format(client=client))[-1].state
                except Lost:
                    failed = True
                del asked[client]
                if failed:
                    return

        for client in range(12):
            threading.Thread(target=post, args=(client,), daemon=True).start()
        time.sleep(3)
        with hung_disks(cluster):
            time.sleep(STALL)
            is_over.set()
            waiting = [client for client, since in dict(asked).items() if time.time() - since > 40]
            nodes = sorted({client % 3 for client in waiting})
            for_locks = len(cluster.connect(nodes[0]).ok("select * from tidepool_lock_waits")) if nodes else 0
        expect(
            len(waiting) <= for_locks,
            (
                f"{len(waiting)} of 12 commits, on nodes {nodes}, have had no answer for "
                f"{STALL} s. {for_locks} wait for a lock"
            ),
        )


def on_a_hot_row():
    stall_under("select post(0)")


def with_a_timeout():
    stall_under("select post(0)", timeout=2000)


def control():
    stall_under("select post({client})")


main(on_a_hot_row, with_a_timeout, control)
