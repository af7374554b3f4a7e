# A row's next writer missed what its holder had left outside the rows

Area: fast-paths. Kind: wrong. Outcome: fixed.

A tester's waiter used an old function and a revoked privilege after the holder that changed them. And a new listener heard the notification of the holder that it had waited for.

**Cause.** A commit with DDL did not hand its rows over as it began, but did once it had its timestamp, before the announcement. And only a transaction's own requests waited for its predecessor, so an errand did not.

**Fix.** Both places ask one function whether rows may be passed on. Whatever observes the outside after an increment first makes a request, which waits for the predecessor.

**Tests.** `handed_rows` in the cluster tests. Their races showed within 20 rounds on 0.6.

**Cost.** The waiter of a commit with DDL waits for its log too. The request sends no message.
