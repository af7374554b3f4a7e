# An import gave roles rights that they lacked at the source

Area: moving. Kind: security. Outcome: fixed.

`wrong/import_widens_createrole.py`. Its siblings: a role that `pg_hba.conf` kept out could log in with its password, a type that was closed to PUBLIC was open, and a role's setting for one database applied to all.
A membership that could not be carried was only a warning, though a restrictive policy may hang on it.

**Cause.** Attributes were copied by name. From 16 on, CREATEROLE reaches only the roles that it administers, and here it reaches all ordinary ones.

**Fix.** That CREATEROLE, such memberships and privileges on settings stop the import, and are left out with `--skip-unsupported`. A role that no rule admits on its password gets none.
REPLICATION, comments and the owner of `public` are now carried.

**Test.** In `cluster/import_differences.rs`: `no_role_of_18_gains_a_right`, `a_role_that_the_source_keeps_out_gets_no_password`, `a_plain_import_keeps_a_type_closed`, `roles_keep_their_attributes_and_the_owner_its_schema`.
