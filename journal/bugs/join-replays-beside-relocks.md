# A join during a recovery let locks meet rows that were half replayed

Area: hangs. Kind: loss. Outcome: fixed.

Found by reading. A join while locks were being taken again started the replay once more. If that one turned eager, leaves were loaded without their pending writes, and the locks in flight ran on them.
A reservation was then refused, and its transaction failed. A lock could also resolve a large transaction's intents before the last was installed, which would lose that write. Only the first has been reproduced.

**Fix.** Members say on entering an epoch whether they have heard that this era's replay has ended. If one has, all go straight to taking locks again.

**Test.** The scenario `a_lock_that_is_being_taken_again_sees_pending_writes_after_a_join`, with the planted bug `join_replays_beside_relocks`.
