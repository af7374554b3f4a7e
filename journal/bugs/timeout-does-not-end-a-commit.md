# No timeout ends a commit's wait for a slow log

Area: stores. Kind: promise. Outcome: left.

Newly found, by the audit's drill `waits-are-bounded`. The guarantees say that a timeout or a cancellation ends any wait. But a commit whose
record is on its way waits until that is durable, or for 10 s.

**Why it is left.** The record can't be taken back, so the only true answer would be 08007, an unknown outcome, where a moment's patience gives a known one.
PostgreSQL waits too.

`tests/known-issues/stores/timeout_does_not_end_a_commit.py` shows it.
