# Half a request turned the idle timeouts off

Area: clients. Kind: promise. Outcome: fixed.

A test of the protocol found it: `half_sent_request_escapes_the_idle_timeout.py`. A client that stopped in mid-message kept its locks past `idle_in_transaction_session_timeout`.

**Cause.** The timeout ran only while no byte of a request had come.

**Fix.** It runs until a whole message has. Each piece that arrives starts it again, so a long message on a slow link gets through.

**Cost.** None.

**Test.** `limits::half_a_request_does_not_stop_the_idle_timeouts`.
