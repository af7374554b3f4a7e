"""After a cancel request over TLS the node drops the connection without TLS's closing alert. The statement is
cancelled, but the client is told that the cancel has failed.

libpq 17 and later send a cancel over TLS if the session uses it, which is the default against `tidepool up`, and
take the connection's end for the acknowledgment.
psycopg's `cancel_safe()` raises OperationalError: "cancellation failed: ... SSL error: unexpected eof while
reading".

Promise: N3, Q4.

Cause (read): after a cancel request `first_words` (crates/sql/pgwire/src/door.rs) gives no packet, and its caller
drops the socket. Only `Socket::close_with` shuts TLS down.

Should: as in PostgreSQL, the connection ends with a `close_notify`.
"""

import socket
import ssl
import struct

from harness import Cluster, expect, main


def ending(request):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        host, port = cluster.endpoint().split(":")
        plain = socket.create_connection((host, int(port)), 10)
        plain.sendall(struct.pack("!ii", 8, 80877103))
        assert plain.recv(1) == b"S", "the server has no TLS"
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.options &= ~getattr(ssl, "OP_IGNORE_UNEXPECTED_EOF", 0)
        with context.wrap_socket(plain, suppress_ragged_eofs=False) as secure:
            secure.sendall(request)
            try:
                while secure.recv(4096):
                    pass
            except (ssl.SSLError, ConnectionError) as error:
                expect(False, f"the connection ended with {error!r}")


def cancel():
    ending(struct.pack("!iiii", 16, 80877102, 12345, 1))


def control():
    ending(struct.pack("!ii", 9, 196608) + b"\0")  # a login that names no user


main(cancel, control)
