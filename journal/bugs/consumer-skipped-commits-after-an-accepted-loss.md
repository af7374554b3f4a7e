# After `accept-loss`, a subscriber silently skipped new commits

Area: feed. Kind: loss. Outcome: fixed.

Suspected by the review of `69d893fa`, and then shown with a PostgreSQL subscriber. Two disks were lost with 20 commits that it had applied. It got only 21 of the next 40, and no error.

**Cause.** The stream had gone back, so new commits took positions that the subscriber had passed. It asked to start at its own.

**Fix.** `accept-loss` makes the epochs leap. Before the stream grows again, its end is noted for each slot, and a consumer that asks to start beyond that gets 55000 (`sql/feed/src/fork.rs`).

| Option | |
|---|---|
| Invalidate every slot at a leap | Epochs also leap when `--without` loses nothing, and a way back would be gone for no reason. |
| Let positions leap too | A slot's lag and its limit are differences of positions. |
| **Check each slot's next start** | It refuses just the consumers that have lost changes. |

A consumer that gives no position, as one of the SQL functions, skips nothing, but is not told that it has lost changes. Nor is any consumer if the epochs don't leap,
as when `--without` gives up two stores that share a slice while all others keep running (read, not run).

**Test.** `feed::forks::only_a_consumer_that_has_lost_commits_is_refused`.

**Cost.** One row is locked and one read whenever a stream or the capture starts.
