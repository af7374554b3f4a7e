# SERIALIZABLE forgets what the constraints of an undone write have found

Area: snapshots. Kind: wrong. Outcome: fixed.

Newly found, with [its sibling](do-nothing-is-not-a-read.md). A transaction catches 23505 or 23P01, or rolls back to before a write that
succeeded, and so has learnt whether a key is taken or referred to. Another changes that and commits. The first can still commit, though no
serial order may exist. PostgreSQL 15 lets most of the same pairs through. No constraint is broken.

**Cause.** A constraint is checked under a lock, on the newest rows, and its keys are not noted as read. While the write stands its lock
protects them, but the rollback gives that up.

**Fix.** A rollback to a savepoint counts as read the keys whose locks it gives up, and the ranges that constraints have scanned since the savepoint.
A transaction that is left with no writes has its place at its snapshot, so its commit makes sure that those have not changed since.

Test: `unlike/undone-checks.txt`. Cost: none below SERIALIZABLE, or without a rollback.
