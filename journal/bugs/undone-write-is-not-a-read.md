# SERIALIZABLE forgets what the constraints of an undone write have found

Area: snapshots. Kind: wrong. Outcome: left.

Newly found, with [its sibling](do-nothing-is-not-a-read.md). A transaction catches 23505 or 23P01, or rolls back to before a write that
succeeded, and so has learnt whether a key is taken or referred to. Another changes that and commits. The first can still commit, though no
serial order may exist. PostgreSQL 15 lets most of the same pairs through. No constraint is broken.

**Cause.** A constraint is checked under a lock, on the newest rows, and its keys are not noted as read. While the write stands its lock
protects them, but the rollback gives that up.

**Why it is left.** The rollback should note the keys whose locks it gives up. It was found after the last change to transactions that the
simulator's long runs could cover.

`tests/known-issues/snapshots/undone_write_is_not_a_read.py` shows it.
