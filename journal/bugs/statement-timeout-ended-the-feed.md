# `statement_timeout` ended a replication stream

Area: feed. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa`: `feed/statement_timeout_ends_the_feed.py`.

**Cause.** Replication commands ran under the timer of a statement.

**Fix.** None does, as in PostgreSQL. That includes a CREATE_REPLICATION_SLOT that waits.

**Test.** `a_stream_outlasts_the_statement_timeout`, in `cluster/feed/decoding.rs`.

**Cost.** None.
