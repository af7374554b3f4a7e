# Under REPEATABLE READ, a foreign key passed a parent whose other unique column had changed

Area: locks. Kind: wrong. Outcome: fixed.

A tester found that the check passed where PostgreSQL gives 40001.

**Cause.** An update is marked as a change of key if its lock keeps key shares out. That was asked before the upkeep of a unique index made the lock stronger.

**Fix.** It is asked again then, for an index that a foreign key could refer to.

**Test.** `changed_parents` in the cluster tests. **Cost.** One more mark for such an update.
