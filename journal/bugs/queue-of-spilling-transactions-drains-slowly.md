# A queue of spilling transactions took longer to drain than the simulator allows

Area: large-transactions. Kind: stop. Outcome: left.

Newly found, by `--seed 3300484 --stack full --spills` at `2e5b61d`: 40 s after the clients were told to stop, two remained.
Four of eight other runs of its shape (`--like`) fail the same rule.

**The cause.** The seed has 42 clients, pages of 128 bytes and caches of 16 KiB. Its batches queue for one row's lock, and each holds
that for about a second. The queue kept moving: 36 transactions sent their last statement in those 40 s, at most 4.7 s apart. The time goes to
the stores, which were asked for 1,000 pages a second. The trace shows two sources of waste; we did not measure the share of either.

- Intents split the leaves of the index, which are then retired. A link to a retired leaf stays if it is its parent's first, and
  small parents have few others. So there is one detour for every four answers, and the same leaf still misleads nodes after 45 s.
- The tree of a spill's notes empties in long runs, and each retirement's detour walks along its run, some with over 400 messages.
  Half of all page reads are of that tree.

**What was done.** Three kinds of waste are gone. The simulator's limit and workload are unchanged.

| Change | Failures in 24 runs of the shape |
|---|---|
| None | 14 |
| Small batches widen the same few notes (`spill/notes.rs`) | 6 |
| A scan whose snapshot sees all batches reads its range once | 4 |
| A batch that would have to wait for four others grows instead, by up to 16 KiB | 0 |

**Why it is left.** Of 75 further runs, one failed. The links to retired leaves are as they were, since that cure would change the tree's invariants. So with such pages and caches a transaction
still takes most of a second, and a long queue outlasts the limit. `--seed 32 --spills` is near it: it failed after each of the first changes.
Of 1,500 fresh seeds with `--spills`, 4900311 fails this way.

**The test.** `a_queue_of_spilling_transactions_drains_in_time` in the simulator's `tests/seeds.rs` runs four of those.
`a_longer_queue_of_spilling_transactions_drains_in_time` has twice the clients, and is expected to fail.

**A wrong guess.** We first took it for a lost wake-up, since one client had waited for the lock for 44 s. It was the last in the queue.
