# A client that vanished kept its locks for a quarter of an hour, or for ever

Area: hangs. Kind: stop. Outcome: fixed.

Shown by `wrong/vanished_client_keeps_its_locks.py`: 947 s with an answer in flight. A session that waited for a lock, slept or computed
never noticed at all. The `tcp_keepalives_*` settings did nothing.

**Cause.** Linux sends no keepalive while data is unacknowledged, and only a read or a write found out that a socket was dead.

**Fix.** A task for each connection reads `TCP_INFO` every ten seconds (`pgwire/src/keepalive.rs`). It ends the session
if the peer has left three probes or retransmissions unanswered and has been silent for a minute. The settings now choose those figures.

`TCP_USER_TIMEOUT` was the obvious fix, but since Linux 5.11 it also ends a connection whose window stays full, though the peer answers
every probe. That is a live client in a debugger or behind a pager. Probes of a full window back off to two minutes, so
`TCP_RTO_MAX_MS` caps them where the kernel has it.

**Cost.** One system call for each connection in ten seconds, and a task's memory. Nothing on a statement's path.

**Test.** `crates/sql/pgwire/tests/protocol/vanishing.rs`. A socket filter on the client's side drops its packets.
