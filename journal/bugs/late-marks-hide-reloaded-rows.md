# An UPDATE passed over rows that a large transaction had just reloaded

Area: large-transactions. Kind: wrong. Outcome: fixed.

`large-transactions/update_skips_reloaded_rows.py`: UPDATE, DELETE and FOR UPDATE found none of ten rows.

**Cause.** A sweep writes a deletion's marks after the commit. A statement looked for that only if it had read an intent, and one that used
an index alone had not.

**Fix.** It looks whenever a mark is newer than its snapshot.

**Test.** `a_late_mark_is_no_deletion_to_one_who_has_read_no_intent` in `compute/txn/tests/spilling`, which failed before the fix.

**Cost.** One more read for a row that was deleted under a waiting statement.
