# A function's own `lock_timeout` did not hold for its waits

Area: fast-paths. Kind: promise. Outcome: fixed.

Found while building the gate. A function with `SET lock_timeout = 50` that added to a locked row waited for as long as the row was held.

**Cause.** The statement only assumed its lock. The wait came with the commit, after the function's settings had been undone.

**Fix.** A function with that clause verifies the earlier premises, and its transaction adds no more.

**Test.** The end of `together/definitions-after-waits.txt`, seen to fail.

**Cost.** Such a function takes a round trip for each lock.
