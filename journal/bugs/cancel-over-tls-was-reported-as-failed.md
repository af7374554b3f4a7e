# A cancel request over TLS was reported as failed

Area: access. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa`: `answers/cancel_over_tls_is_reported_as_failed.py`. The statement was cancelled, but libpq 17 saw an unexpected end of file.

**Cause.** The socket was dropped without TLS's closing alert.

**Fix.** It is closed like any other. That keeps it for 200 ms at most.

**Test.** `a_cancel_request_over_tls_ends_with_a_closing_alert` in `cluster/logins.rs`.
