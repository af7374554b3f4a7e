"""(Minor.) A client that gives up before it has sent its startup packet should be let go without an error message, as
by PostgreSQL.

If `client.end()` of node-postgres is called while `client.connect()` is under way, as when a program shuts down,
the driver's first bytes are a Terminate message. PostgreSQL logs a bad length and closes the connection. Tidepool
sends FATAL 08P01, which the driver raises: with nothing to catch it, the program ends. The driver's own
`quick-disconnect-tests.js` fails so, on release 0.5 too.

Promise: node-postgres works (docs/compatibility.md).

Cause (read): `read_packet` in crates/sql/pgwire/src/door.rs returns the bad length as an error, which is sent to
the client.
"""

import socket

from harness import Cluster, main, same


def leave(last_words):
    with Cluster(nodes=1) as cluster:
        host, port = cluster.endpoint().split(":")
        with socket.create_connection((host, int(port)), timeout=10) as client:
            client.sendall(last_words)
            client.shutdown(socket.SHUT_WR)
            try:
                heard = client.recv(200)
            except ConnectionResetError:
                heard = b""
        same("what the client hears", heard, b"")


def terminate():
    leave(b"X\0\0\0\4")


def control():
    leave(b"")


main(terminate, control)
