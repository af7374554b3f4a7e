"""Two live sessions on running nodes hold one advisory lock for seconds, if the first one's thread is in a long
function.

What a user sees. Session A holds `pg_advisory_lock(1)` on a node that is then cut off from the stores and its
peers. Another client
of A's thread is in one long call, such as `to_tsvector` of a large text. Session B is told that it has the lock
after about a
second. A's connection stays open, with no word, until the call ends some seconds later. The node runs all along, and
its other threads know that the lease is gone.

Promise. F9, docs/connections.md: the holder "is ended with 57P01 within a second", and "if its node is running,
that is before
another session is told that it has the lock".

Cause (read). `Sentry::post` (sql/session/src/vouching.rs) is a task on the session's own thread, and only that
thread ends the
connection. The watchdog makes a held-up thread's rounds, but runs no sentry. The sentry also counts its looks and
not the time, so it
needs 0.6 s more after the call. The successor waits a fixed 0.7 s (`outwait_evicted_holders` in advisory.rs).

Should: a thread that runs no SQL shuts the sockets of such holders when the lease has been gone for half a second.
It needs root and nft, and runs in a network namespace of its own.
"""

import select
import time

from _hosts import Hosts
from harness import expect, main

LONG_CALL = "select length(to_tsvector(repeat('running dogs ', 1000000))::text)"


def cut_off_a_holder(busy):
    with Hosts(3, flags=["--threads", 1], cache_mib=64) as cluster:
        holder, neighbour, successor = cluster.connect(1), cluster.connect(1), cluster.connect(0)
        holder.ok("select pg_advisory_lock(1)")
        if busy:
            neighbour.start(LONG_CALL)
        time.sleep(0.2)
        for name in "store0", "store1", "store2", "node0", "node2":
            cluster.part("node1", name)
        successor.ok("select pg_advisory_lock(1)")
        granted = time.time()
        if select.select([holder.s], [], [], 0)[0]:
            return
        select.select([holder.s], [], [], 30)
        expect(
            False,
            (
                f"the first holder was still connected, and had heard nothing, "
                f"{time.time() - granted:.1f} s after the second got the lock"
            ),
        )


def beside_a_long_call():
    cut_off_a_holder(True)


def control():
    cut_off_a_holder(False)


main(beside_a_long_call, control)
