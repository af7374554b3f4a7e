# Deleted rows were back after a cutover

Area: moving. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa`: `moving/follow_misses_deletes_under_another_replica_identity.py`.
A table had REPLICA IDENTITY USING INDEX for a while. Its deletions of that time were dropped.

**Cause.** The stream's key flags were ignored, so a null key was deleted. The cutover compared no table over 64 MB.

**Fix.** An UPDATE or DELETE whose logged columns lack the key ends the import. The cutover [compares every table](../proving-a-move.md), and opens the source again if it fails.

**Test.** `cluster/import_proofs.rs::a_row_that_is_deleted_under_another_replica_identity_does_not_come_back`, `cluster/import_proofs.rs::a_cutover_compares_tables_of_any_size_and_leaves_the_source_open_if_one_differs`.

**Cost.** Such an import must begin again. A cutover reads all tables once more, the large ones before its pause.
