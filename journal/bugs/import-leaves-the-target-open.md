# Roles could change the target while an import followed

Area: moving. Kind: security. Outcome: fixed.

Read in the code. An owner could log in to the target, and write rows that the source never had, or put a view in place of its table for the import to write through.

**Cause.** Roles got their passwords, and the database its privileges, at the start.

**Fix.** The database is closed to PUBLIC, and gets its owner and its grants only at the cutover.

**Test.** In `cluster/import_differences.rs`: `no_role_gets_into_the_target_before_the_cutover`.
