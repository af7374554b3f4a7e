# A node behind a slow link fetched its routes again and again

Area: hangs. Kind: promise. Outcome: fixed.

The simulator's seed 150 (`--stack full`) found it: a cancelled commit took 1.4 s to end, on a node whose round trips took 55 ms.

**Cause.** An operation that a stale route has misled drops the copies of inner pages on its path, unless they are under 20 ms old. They are then fetched from the root
down, a round trip for each level. Over that link every copy was too old when the next came, so each further misled operation started the descent again.

**Fix.** While the copy at the end of a path is being fetched, those above it count as fresh for a second.

**Test.** `simulator --like 150 --stack full --seeds 60`: 10 of 57 failed without the fix, and 3 of 60 with it. Seed 150 itself then failed for [another cause](upkeep-queued-its-reads-before-transactions.md).
