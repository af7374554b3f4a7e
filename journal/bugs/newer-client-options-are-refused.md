# Clients could not begin with TLS, or ask for protocol 3.2

Area: statements. Kind: promise. Outcome: fixed.

Shown by `wrong/newer_client_options_are_refused.py`: libpq 18 failed with `sslnegotiation=direct` and with `min_protocol_version=3.2`.

**Fix.** The door peeks at the first byte, and takes a handshake at once if that names the protocol by ALPN. A client of 3.2 gets a cancel key of
32 bytes. Keys are compared whole, and in constant time.

**Cost.** One system call for each login.

**Test.** `crates/sql/pgwire/tests/protocol/newer_clients.rs`.
