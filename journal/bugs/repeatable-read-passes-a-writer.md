# REPEATABLE READ went past a writer, in a cascade and in DO NOTHING

Area: locks. Kind: wrong. Outcome: fixed.

Two leads from a test of the write path, with no script. Both succeeded where PostgreSQL gives 40001.

**Cause.** The search for a parent's children passed over one that was deleted or had left during its wait, whatever the isolation level.
DO NOTHING by a unique index looked at the row under a key share, which does not wait for an update.

**Fix.** Under a fixed snapshot the first fails. The second waits for the row's writer, as it does by the primary key.

**Cost.** Those waits and failures, which are PostgreSQL's.

**Test.** `pgwire/tests/scenarios/together/repeatable-read-beside-writers.txt`.
