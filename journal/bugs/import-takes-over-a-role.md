# An import overwrote a role that another database used

Area: moving. Kind: security. Outcome: fixed.

Found by the review of `69d893fa`: `moving/import_takes_over_a_role.py`.
The live application was locked out, another server's password read its tables, and the role could become a superuser.

**Cause.** Only CREATE ROLE was skipped for a name that existed.

**Fix.** `existing_roles.rs` reads the roles before and after the import's statements, in their transaction. A change of an attribute, password, membership, member or setting needs `--existing-roles`, at the start and at the cutover,
unless the import made it so and no one has changed it since. So does a member or a password that only the target has, since it would open the new database.

**Test.** `cluster/import_proofs.rs::a_role_of_the_target_is_changed_only_with_consent`, `cluster/import_proofs.rs::a_role_that_is_alike_needs_no_consent_unless_others_can_use_it`, `cluster/import_proofs.rs::a_cutover_does_not_undo_what_was_done_to_the_targets_roles_meanwhile`.

**Cost.** Roles that were made beforehand need the flag if they differ. So does the cutover of an import that `69d893fa` began, if a role has changed since.
