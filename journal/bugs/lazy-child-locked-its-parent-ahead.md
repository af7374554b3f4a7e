# A lazy child locked its parent ahead of its turn

Area: fast-paths. Kind: wrong. Outcome: fixed.

A tester found it. The holder of a row's turn skipped a job with SKIP LOCKED, or got 55P03, because a transaction that was only booked behind it had inserted a child of that job.

**Cause.** A foreign key's check could go ahead of the turn, since its lock kept the answer true. But the lock itself showed.

**Fix.** The check only looks. The parent is locked with the turn, and if it has gone by then the transaction gets 40001, where PostgreSQL's would have got 23503.

**Test.** `lazy_turns::a_parent_is_locked_only_with_its_childs_turn`.

**Cost.** Up to one round trip more at the turn, for a parent that the transaction has not written. Not timed.
