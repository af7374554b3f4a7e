# A return undid a migration of triggers, row security or owners

Area: moving. Kind: wrong. Outcome: fixed.

Found by a test of the fix: `moving/go_back_undoes_a_migration_of_triggers.py`.
After `go-back`, a disabled trigger took its fee again, a lifted FORCE ROW LEVEL SECURITY hid rows, a new partition's trigger was not ALWAYS, and a new owner could delete.

**Cause.** It replayed statements that the cutover had recorded. PostgreSQL's catalog can't show that a migration has lifted what was suspended anyway.

**Fix.** `way_back/suspension.rs` reads what tidepool has once it is closed, and restores that. The cutover's record counts only for what tidepool lacks, or if it is gone. It holds oids, not statements, so it follows a new name, owner or partition, and leaves a trigger that is no longer in its suspended mode.

**Test.** `cluster/way_back.rs::a_return_keeps_a_migration_of_what_was_suspended`, `cluster/way_back.rs::a_return_without_tidepool_keeps_a_migration_that_postgresql_shows`.

**Cost.** Two queries in the pause. With `--accept-loss`, a migration to exactly the suspended state (such as NO FORCE) is still undone, since nothing is left that shows it. The statements are printed.
