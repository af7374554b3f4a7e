"""A client whose machine loses power and is back within the minute keeps its locks, for as long as its session
waits or computes.

What a user sees: a transaction holds one row and waits for another. Its machine crashes, and has booted again when
the node's
keepalive probe comes, which it answers with a reset. The session is never ended, and its row stays locked until the
other wait
is over. Had the machine stayed down, the row would have been free after the minute. The script shortens that minute
to 5 s.

Promise: N4 (a vanished client loses its locks after a minute; docs/connections.md: "whether the session is idle,
sending, copying,
computing or waiting for a lock").

Cause (read; the control, whose machine stays down, shows that the reset decides): `has_vanished` in
crates/sql/pgwire/src/keepalive.rs wants `count` unanswered probes. The reset closes the socket at the first, and
none follows.
A session that waits does not look at its socket.

Should: the row is free soon after the keepalive's time, as in the control.

It needs root and nft.
"""

import time

from _hosts import nft
from harness import Cluster, expect, main


def attempt(is_back):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        holder, client, other = (cluster.connect() for _ in range(3))
        holder.ok("create table accounts (id int primary key, n int); insert into accounts values (1, 0), (2, 0)")
        holder.ok("begin; update accounts set n = 1 where id = 2")
        client.ok("set tcp_keepalives_idle = 2; set tcp_keepalives_interval = 1")
        client.ok("begin; update accounts set n = 2 where id = 1")
        client.start("update accounts set n = 2 where id = 2")
        time.sleep(0.5)
        port = client.s.getsockname()[1]
        rules = (
            f"tcp dport {port} reject with tcp reset" if is_back else f"tcp dport {port} drop; tcp sport {port} drop"
        )
        nft(f"flush ruleset\ntable ip t {{ chain i {{ type filter hook input priority 0; {rules}; }}\n}}")
        end = time.time() + 30
        while (
            not (is_free := other.ok("select id from accounts where id = 1 for update skip locked"))
            and time.time() < end
        ):
            time.sleep(0.2)
        expect(is_free, "the row of a client that is gone is still locked after six times the keepalive")


def machine_is_back():
    attempt(is_back=True)


def control():
    attempt(is_back=False)


main(machine_is_back, control)
