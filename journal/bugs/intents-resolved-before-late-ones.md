# A large transaction lost its last writes in a recovery

Area: large-transactions. Kind: loss. Outcome: fixed.

Found by a tester. A transaction wrote its rows twice, and a node died. After an ANALYZE, or a wait for one of its locks in another table, thousands of rows or hundreds of index entries had only the first write.

**Cause.** The cluster opened while the replay had yet to install the second intents. Operations were to wait for those, but a sample did not pass that check, and nor did the answer to a watch.
Both resolved the first intents, and the second were then taken for repeats.

The tester once lost a row even after a read by key, which should have waited, so there might have been a further way. On 0.6, a read before the death was noticed lost it in 2 runs of 4, and one after that in none of 8.
So that read had most likely come too early.

**Fix.** [No install is late any more](../no-late-installs.md): a recovery opens only when all have been answered. So whatever resolves intents finds them all.

**Test.** The planted bug `replay_ends_before_its_installs`. The simulator's large transactions now meet ANALYZE too.
