# A new view kept the old name of an index that was renamed meanwhile

Area: schema-changes. Kind: promise. Outcome: fixed.

The review of `69d893fa` suspected it; there was no script. The view then failed with 42P01, and its dump did not restore.

**Cause.** ALTER INDEX ... RENAME keeps out only other DDL on the table, so it neither saw nor awaited the uncommitted view.

**Fix.** A definition enters the lock of each index that it names, and the rename closes that.

**Cost.** The rename waits for such a definition's transaction, which PostgreSQL's does not. It still waits for no query or write.

**Test.** `beside_ddl::a_view_that_is_not_yet_committed_follows_its_indexs_new_name`.
