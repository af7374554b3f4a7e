# A replay read all that a log kept for a backup

Area: stalls. Kind: promise. Outcome: fixed.

Found by a tester. With 700 MiB kept for a backup that was away, and round trips of 20 ms, each death closed the cluster for 14 to 18 s.

**Cause.** A replay read each former log from its start, only to pass over the saved commits. The log stayed, so every later death read it again.

**Fix.** Each shard reports where it would trim its log without a backup. The rounds take that to all, and members tell it to those who join. A former log whose commits are all saved is not read.

**What is left.** The place is not stored. After a full stop the logs are read whole, up to 1 GiB each.

Tests: scenario `shelves`. Cost: a few bytes in each round, for each log that has a shelf.
