# SKIP LOCKED and NOWAIT missed a change since the snapshot

Area: locks. Kind: wrong. Outcome: fixed.

Under REPEATABLE READ, a row had changed since the snapshot and another transaction held it. SKIP LOCKED skipped it and NOWAIT gave 55P03. PostgreSQL gives 40001, since the holder has a later version.

**Cause.** Only a granted lock told when its row was written.

**Fix.** A transaction with a fixed snapshot that finds a row busy asks whether it has been written since. For FOR KEY SHARE it asks that of the row's marks, since plain updates don't count.

**Cost.** One more read for each busy row, above READ COMMITTED only.

**Test.** `pgwire/tests/scenarios/together/rows-changed-before-a-lock.txt`.
