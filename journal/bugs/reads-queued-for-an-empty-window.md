# Reads of small pages queued for a window that was nearly empty

Area: hangs. Kind: promise. Outcome: fixed.

The simulator's seed 150 (`--stack full`) found it, for the fourth time: a scan waited 1.23 s for a commit, while a slow node took up to 0.4 s for each read of a page, with round trips of 55 ms.

**Cause.** The stores' client counted every read as 4 KiB of its window, whatever came back. With pages of 128 bytes and a window of 8 KiB, only two reads were on their way to each store.
[An earlier fix](upkeep-queued-its-reads-before-transactions.md) took upkeep out of that queue, but transactions alone could fill it.

**Fix.** A read counts as the moving average of the pages that its store has sent, between 128 bytes and 4 KiB.

**Test.** `simulator --like 150 --stack full --seeds 60`: 8 failed without the fix, and none with it. Also `the_window_holds_as_many_reads_as_their_replies_would_fill` in `storage/client/src/client/channel.rs`.

**Cost.** When large pages follow small ones, one window's replies can be up to 32 times as large as before. A shard still has at most 512 reads under way.

**What is left.** The shipped window of 2 MiB already held 512 reads, so real clusters will seldom notice.
In one failing course, a cancelled commit waited 2 s for the release of a lock, and not [0.5 s](cancelled-commit-waits-for-its-pages.md). We have not found out why.
