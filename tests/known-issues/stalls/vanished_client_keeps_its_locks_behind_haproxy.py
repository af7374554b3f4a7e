"""Behind the shipped HAProxy configuration, a client that vanishes keeps its row locks, far beyond the promised
minute.

What a user sees: clients connect through deploy/haproxy.cfg, as docs/operations.md advises. An application server
loses power
or its network while a transaction has updated the fee account. Every later payment, on every node, waits for that
row.
Connected directly, the session is ended and payments go on. Through HAProxy it stays `idle in transaction`, even
with the
shorter `tcp_keepalives_*` that the manual suggests. This script gives up after 90 s; by the configuration it lasts
an hour.

Promise: N4, docs/connections.md, "When a client vanishes": it loses its locks after a minute. No document makes an
exception for a balancer.

Cause (read; the control shows that HAProxy decides): the node's keepalive probes
(crates/sql/pgwire/src/keepalive.rs) are
answered by HAProxy's kernel. deploy/haproxy.cfg does not probe the client in its turn (no `option clitcpka` with
`clitcpka-idle`, `-intvl` and `-cnt`, no `tcp-ut`), and has `timeout client 1h`.

Should: with the shipped configuration, the next payment goes through in about a minute. Only addresses, ports and
`maxconn`
are changed here. The client vanishes by a filter on its own socket that drops every packet. Needs `haproxy`.
"""

import ctypes
import os
import re
import shutil
import socket
import struct
import subprocess
import time

from harness import PASSWORD, Cluster, expect, main
from pgwire import Conn, Lost

CONFIGURATION = os.environ.get("HAPROXY_CFG", "deploy/haproxy.cfg")
PATIENCE = 90


def start_haproxy(cluster, port):
    with open(CONFIGURATION) as f:
        text = f.read()
    nodes = iter(range(cluster.nodes))

    def server(found):
        node = next(nodes)
        return (
            f"{found[1]} {cluster.endpoint(node)} port {cluster.processes()[f'node{node}']['http'].rsplit(':', 1)[1]}"
        )

    text = re.sub(r"(?m)^(\s*server \S+) \S+ port \d+", server, text)
    text = re.sub(r"maxconn \d+", "maxconn 100", re.sub(r"bind \S+", f"bind 127.0.0.1:{port}", text))
    with open(cluster.scratch + "/haproxy.cfg", "w") as f:
        f.write(text)
    process = subprocess.Popen(
        [shutil.which("haproxy") or "/usr/sbin/haproxy", "-db", "-f", cluster.scratch + "/haproxy.cfg"]
    )
    time.sleep(1.5)
    return process


def vanish(connection):
    """Its kernel answers nothing from now on."""
    time.sleep(0.5)
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    connection.s.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HP", 1, ctypes.addressof(drop_all)))  # SO_ATTACH_FILTER


def attempt(is_balanced):
    with Cluster(nodes=3, flags=["--threads", 1]) as cluster:
        admin = cluster.connect()
        admin.ok(f"""create table fees (id int primary key, total int); insert into fees values (1, 0);
                     create user payments password '{PASSWORD}'; grant all on fees to payments;
                     alter role payments set tcp_keepalives_idle = 5; alter role payments set \
tcp_keepalives_interval = 3""")
        haproxy = start_haproxy(cluster, cluster.port + 550)
        try:
            endpoint = f"127.0.0.1:{cluster.port + 550}" if is_balanced else cluster.endpoint()
            first, second = (Conn(endpoint, "payments", PASSWORD, "tidepool", PATIENCE) for _ in range(2))
            first.ok("begin; update fees set total = total + 1 where id = 1")
            vanish(first)
            began = time.time()
            try:
                second.ok("update fees set total = total + 1 where id = 1")
                print(f"the next payment waited for {time.time() - began:.0f} s")
            except Lost as lost:
                if str(lost) != "timed out":
                    raise
                states = admin.ok("select state from pg_stat_activity where usename = 'payments' order by 1")
                expect(
                    False, f"{PATIENCE} s after a client vanished, payments still wait for its row. Sessions: {states}"
                )
        finally:
            haproxy.kill()
            haproxy.wait()


def through_haproxy():
    attempt(True)


def control():
    attempt(False)


main(through_haproxy, control)
