# A transaction's locks ended one by one

Area: fast-paths. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `locks/next_holder_meets_the_last_holders_locks.py` and `locks/lock_outlives_its_acknowledged_end.py`:
SKIP LOCKED passed, and NOWAIT refused, a row whose holder was known to have ended.

**Cause.** Releases are messages. A row could be handed on, or read, before the others had arrived. The holder's own client did wait for them, but not during a join or a leave,
nor for more than a second.

**Fix.** Before a client is told that a row or an advisory lock is busy, the owner asks each holder's shard. One that is open says so. One that is being logged or has ended says nothing, and the request
waits for its release. No one can have a transaction's row, or read its writes, before it is being logged, so there is no race left. The head of a queue asks only for a transaction that has
already read or locked something. LOCK TABLE NOWAIT waits likewise, if all who are inside are being logged. And the holder's client waits through joins and leaves, for as long as any request waits for a page.

Holding the next holder back until all releases were answered was the other way. That would add a sync and a round trip to each turn of every hot row, also where no one tries a lock.

**Left.** A transaction whose first act is to take the head of a queue asks no one, or takers would wait for each other's commits. It may pass a row whose holder's commit an *earlier* transaction
has just read, before that holder's client has been answered. The same holds for the locks of COMMIT PREPARED and ROLLBACK TO before their answers.

`locks/taker_passes_the_row_of_an_ended_taker.py` shows the first, with lost packets. Having every take ask was tried, and the case then did not show in 55 tries, where it had in 2 of 33.
But a take then asks every worker that holds a job ahead of it. With 600 workers who each held a job for 50 ms, the queue fell from 6,400 jobs a second to 580, and with 48 who did not
by a third (a debug build on four busy cores). One paused worker's node would also stop all takers. That was judged worse than a job that is passed once. A taker whose transaction has read something pays this already.
A worker that leaves its job could instead tell the row's owner just before it commits. That was [built later](taker-passed-an-ended-takers-row.md).

The question to a paused holder's node waits until it is evicted: with a pause of 0.7 s, NOWAIT took 0.7 s. A time limit was rejected. A holder that has ended answers by its
release alone, so silence can't tell it from an open one, and the wrong answer would be back whenever a release or a sync is slow.

**Test.** `lock_ends.rs` in the cluster tests.

**Cost.** Two more round trips for a row that is found busy. NOWAIT and SKIP LOCKED may wait for a sync. COMMIT and ROLLBACK wait for a paused owner until it is evicted, for 30 seconds at most.
