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

**What was done.** `--seed 32 --spills` began to fail the same way when locking changed. Small batches now widen the same few notes (`spill/notes.rs`),
and a scan whose snapshot sees all batches no longer reads its range twice. Of 24 runs of the first shape, 14 failed before, 6 with the first change, and 4 with both.
Merely leaving out the notes that others cover did little, since most batches of an index lie side by side.

**Why it is left.** The rest is the links to retired leaves. That cure changes the tree's invariants, which is a greater risk than the issue.
The simulator's limit and workload are unchanged.

**The test.** `a_queue_of_spilling_transactions_drains_in_time` in the simulator's `tests/seeds.rs` is expected to fail. It runs the shape
under up to 99 seeds, since any change moves the course of a single one.

**A wrong guess.** We first took it for a lost wake-up, since one client had waited for the lock for 44 s. It was the last in the queue.
