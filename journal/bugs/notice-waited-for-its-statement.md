# A notice was held back while its statement waited for a lock

Area: hangs. Kind: stop. Outcome: fixed.

Shown by `hangs/notice_waits_for_the_statement.py`. Notices were only buffered. A notice now makes the output due, as
a full buffer does, so RAISE and DDL send it before they go on.

Sending output ends speculation, so a transaction that raises a notice which the client wants takes the ordinary path
from there, and each notice costs a write to the socket.

Test: `cluster/greedy_clients.rs::a_notice_is_sent_before_a_wait`. It failed against `01ec486`.
