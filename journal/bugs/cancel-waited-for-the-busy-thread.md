# A cancel request waited behind the statement that it was to stop

Area: hangs. Kind: stop. Outcome: fixed.

Shown by `hangs/cancel_waits_for_the_busy_thread.py`. A new socket went to the least loaded SQL thread before anyone
knew what it wanted. Now a thread that runs no SQL, the door, reads its first packet, after TLS if need be, and serves
cancel requests itself. A sibling: logins now go last to a thread that has been stuck in a statement for half a
second.

All of a node's TLS handshakes are now made on that one thread, which may slow a storm of new connections.

Test: `cluster/greedy_clients.rs::a_cancel_request_does_not_wait_for_its_statement`. It failed against `01ec486`.
