# FOR KEY SHARE blamed a holder for others' writes

Area: fast-paths. Kind: wrong. Outcome: fixed.

A test of [the fix](key-share-returns-the-old-row.md) found it, with `locks/key_share_blames_the_holder_for_an_earlier_write.py`: a sum showed half of a transfer,
and REPEATABLE READ gave a needless 40001. No release had it.

**Cause.** After a wait, the row's newest version passed for the holder's, whoever had written it. And that commit counted for all its rows, also those that it had updated plainly.

**Fix.** The statement takes a snapshot as it begins to wait, and only a later version is the holder's. It also looks how the other rows of its batch are locked.
The holder's version of such a row shows if it was under FOR UPDATE, and not if it was under a weaker lock. Where the statement saw neither, it shows the whole commit,
or fails with 40001 if a row that it has already returned may be part of it. It also fails if it hides one row's change, and shows a version that may include an earlier commit's.

This still goes by what a waiter can see. A holder that commits before that snapshot counts as one that was never waited for, which is the case left open by the first fix.
And a third transaction's lock passes for the holder's, if that one ends during the wait and the holder then writes its row.
Reading the row just before the holder's commit was tried for that, but only versions of held snapshots are kept. Only a note of the lock's strength beside each version would be exact.

**Test.** The scenario `key-shares.txt`, which has PostgreSQL's answers, and `a_key_share_shows_no_half_of_a_transfer` in the cluster tests.

**Cost.** A snapshot and up to three looks at the batch for each wait, and a 40001 under READ COMMITTED that PostgreSQL does not give. Nothing without a wait.
