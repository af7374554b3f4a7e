# An upsert under an older snapshot got 40001 after REINDEX

Area: schema-changes. Kind: promise. Outcome: fixed.

A test of migrations found it, with the case `upsert_after_reindex` of `schema-changes/needless_errors_around_a_migration.py`.

**Cause.** ON CONFLICT took an entry that is newer than the snapshot for a row that is. All entries of a rebuilt index are.

**Fix.** Such an entry fails the statement at once only if the snapshot lacks its row. Otherwise the lock of the row tells whether that has changed, as it does for any entry.

**Test.** The scenario `racing/upsert-after-reindex.txt`, which has PostgreSQL's answers.

**Cost.** One more read for such an entry. Where the row has changed, the statement may wait for its holder before it gets the 40001.
