# Locks of wide rows made pages dirty faster than the stores took them

Area: hangs. Kind: stop. Outcome: fixed.

Two tests of `wide_rows.rs` got 53200 in a full run on a busy machine. Repeated there, 7 of 10 runs did, and the cache had up to 177 MiB where 64 were allowed.

**Cause.** Only the log's limit paced a spilling writer. The intent of a mere lock is tiny, but makes its whole page dirty. Since
[writes in flight are bounded by their bytes](listed-wide-rows-are-locked-at-once.md), slow stores let such pages pile up.

**Fix.** A batch of intents waits, for 2 s at most, while its shard's cache is over its budget and wide pages are being written (`outruns_stores`).
All 15 runs then passed, with a cache of 57 to 89 MiB.

**Wrong guess.** That it should wait only while the writes are at their bound. They never are at the moment when one has ended, which is just when the batch looks again.

**Cost.** Such a statement goes at the stores' pace: 5 to 11 s for 400 MB on that machine, where it used to take 3 to 6 s or fail.

**What is left.** A writer is not paced by other shards' caches. And a longer list of narrower rows fails earlier, as on `69d893fa`: `hangs/long_list_of_wide_rows_fails.py`.

**Test.** `a_batch_waits_while_wide_pages_leave_the_cache_more_slowly_than_they_come`, among the node's scenarios.
