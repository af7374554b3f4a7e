# A client that stopped reading kept its locks, and could not be ended

Area: hangs. Kind: stop. Outcome: fixed.

Shown by `hangs/stalled_client_cannot_be_ended.py`. `Output::send` waited for the socket alone. It now watches the
interrupt too. After a cancel or a timeout the statement fails and its locks go, and the unsent bytes are kept, since
they may end within a message. Between statements only termination and the idle timeouts apply.

Test: `cluster/greedy_clients.rs::a_client_that_stops_reading_can_be_stopped`. It failed against `01ec486`.
