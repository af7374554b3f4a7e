# An import ran what a role had written into its records

Area: moving. Kind: security. Outcome: fixed.

Newly found. A role of the target that could create a schema made `tidepool_import.progress` before `--follow` did, and became a superuser
of the source. A member of `pg_write_all_data` could add to the statements that the cutover runs on the target.

**Cause.** The records hold a slot's name and statements, and were read from whatever had their name.

**Fix.** They are refused unless a superuser or the importing role owns them, and row-level security keeps other roles out.

**Test.** `cluster/importing.rs::no_role_writes_the_imports_own_records`.
