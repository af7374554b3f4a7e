# FOR KEY SHARE returned the row from before its wait

Area: fast-paths. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `locks/key_share_returns_the_row_from_before_its_wait.py`: a payment waited for the closing of its account, and was then booked on it.

**Cause.** A key share goes back to the snapshot's version if the keys are unchanged. PostgreSQL does that only if the writer held no more than FOR NO KEY UPDATE.

**Fix, in part.** A key share waits only for FOR UPDATE or more. So the statement tries the lock first, and notes the commit of each holder that it had to wait for. It takes
those commits' versions of all its rows and checks them again, or gives 40001 above READ COMMITTED. The script is right.
That blamed the holder for too much, and [was narrowed](key-share-blames-the-holder.md).

**Left at first,** and [fixed later](key-share-guesses-the-writers-lock.md): a holder that commits after the snapshot, and that the statement never waits for (`locks/key_share_misses_a_holder_that_has_ended.py`).
Three ways were weighed, and none was built:

- Always taking the newest version shows half of a transfer, and gives 40001 where PostgreSQL doesn't. That was an earlier bug.
- A mark beside each row that is written under FOR UPDATE is exact. But a mark has a claim of its own, so the usual ORM transfer would take one more round trip, and a hot row could form no chain.
- The row's owner sees the lock's mode when it installs the write. It could note the time with the page, and answer a key share with it. This looks best.

**Test.** The scenario `key-shares.txt`, which has PostgreSQL's answers and fails on `69d893fa`.

**Cost.** One more request for each row that FOR KEY SHARE waits for.
