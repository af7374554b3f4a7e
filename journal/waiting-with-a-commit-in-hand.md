# Waiting with a commit in hand

**Problem.** A commit's claims are all or nothing, so a request that waits for one row holds none of its others, and a later writer of those goes first (K38).
And if a GRANT or an eviction comes during the wait, it runs again, so that its earlier statements read anew. `locks/waiter_runs_as_if_it_came_later.py` shows both.
The outcome is always that of a request which arrived later, and no update is lost.

Two fixes were built. The rates are of a function that adds to one of 5,000 accounts and to one total, with 900 clients on three nodes, before and after
one transaction held the total for 0.3 s. They are single runs of a debug build on four busy cores.

| Option | The script | A second, before and after | What else it did |
|---|---|---|---|
| As it is | both cases show | 24,800; 26,200 | |
| Claims become ordinary locks at the first wait | the order is right | 25,300; 13,700 | It failed the holder in a program that locks in order. |
| A commit that has waited for 20 ms runs again without premises | both are right | 26,100; 15,600 | Three cluster tests failed. |

**The first makes deadlocks.** A commit lists its writes, and then its foreign keys' parents, which is not the order of its statements. So it held a later row while it waited for a parent.

**The second is itself a second run.** The request leaves its queue, and forgets which row it has waited for: a foreign key's check gave 23503 in place of 40001.
It also turns shared increments into exclusive ones.

**In both, one hold leaves a convoy.** Those who have waited take the total exclusively, so that all later commits wait too, and do the same. Two seconds on, it had not cleared.

**Neither was kept.** A fix needs the claims in statement order, and a way to take the earlier ones without leaving the queue of the awaited one.
`tidepool.increments = locked` keeps the order of writers.

One part was mended: [a statement keeps its own snapshot](bugs/waiters-snapshot-moves-after-a-grant.md).

## Sending waiters back

The third try is the second, with what made it fail taken out (`cache/src/stalls.rs`, `txn/src/transaction/waits.rs`).

| What failed | Now |
|---|---|
| A second run forgot the wait, which tests had seen | Such a waiter is in no view until it has run again. No one can tell it from a request that the network has delayed. |
| Second runs made the queue that sent back the next | Only a row that has stood still for twelve trips sends anyone back, and only if fewer than sixteen wait. |
| A second run assumed nothing | It assumes nothing until it has queued, and then goes on as any waiter does. |

| Not built | Why |
|---|---|
| Keep the earlier claims, in statement order, and give a second run the snapshot of its wait | Two mechanisms, and still not exact: later increments would share the rows that it holds, and its earlier statements would get the new definitions. |
| Send back at once if the holder is open | The owner can't tell an open holder from one whose commit is on its way. Each collision of two transfers would cost a run. |
| Send crowds back too, and let their second runs share | Of two sharers that go on to read, one must run again after all. And a follower in a chain is by its nature ahead of its lock. |

**Wrong guess.** That a shard's last commits tell how long a trip takes. It has none at first, so it sent back whoever waited for two trips, and the simulator's payday fell to half
its rate in four seeds of eight. The owner now judges, by its heartbeats too. And a second run that found its row free assumed nothing to its end, and took the fee exclusively. It now
assumes again once it is as far as the first run came.

So a crowd still runs as if it had come later. That is not shown to be impossible. But to be exact, each of a crowd must have the row to itself, which is the convoy of the table above.

## What a client can tell

Such a waiter's answers are held back, and a timeout or a deadlock makes it run again without premises. So its own client sees only what a late arrival would, and so do all readers and writers.
One thing is left: `pg_locks`, `pg_blocking_pids` and `pg_stat_activity` show it waiting, which in PostgreSQL says that its earlier statements are done. These ways to end that were thought through, and none was built.

| Option | Why not |
|---|---|
| Send a crowd back when someone reads those views | Monitoring would start the convoy. 3,000 waiters take their row in turn for minutes, at round trips of 70 ms. |
| Leave a crowd out of the views | Exact, but the question of who blocks whom would show no one just when thousands wait. |
| The same, and send one back for each twelve trips that the row stands still | That costs a fixed share of the stall, and shows the blocker. But the views would count too few, and followers in a chain can't be sent back. |
