# A transaction that had committed was answered with 57P01, if its session then lost an advisory lock

Area: fast-paths. Kind: promise. Outcome: fixed.

Newly found, by `--seed 3101313 --stack ideal --sql` at `26aaa84`. A session held an advisory lock, and sent its COMMIT and a Sync
together. The commit succeeded just as the node's lease ran out. The client got CommandComplete, and then FATAL 57P01 in place of ReadyForQuery.
Drivers report that as the failure of the commit, so an application might do the work a second time.

**The cause.** Since `f3e4ac6` a session vouches for its advisory locks before every message. That included the Sync that only ends a request.

**The fix.** A Sync or a Flush that follows other messages of its request is not checked. Those messages were, and a commit
that the Sync itself makes is checked as any other. A Sync by itself is still a new request, and ends the session.
If a client sends its Sync only later, the session may be ended before that, as with `pg_terminate_backend`; it has been sent the CommandComplete.

**The tests.** `a_commit_is_acknowledged_before_the_loss_of_advisory_locks_is_told` in pgwire's `tests/protocol/extended.rs`, and the seed. Both failed without the fix.
With it the seed takes the same course up to that Sync.
