# A return revived an old owner

Area: moving. Kind: security. Outcome: fixed.

Found by a test of the check for old rights: `go_back_revives_an_old_owner.py`.
`go-back` named nothing, and a role again had the table that it had lost by REASSIGN OWNED, DROP POLICY or ALTER DEFAULT PRIVILEGES.

**Cause.** Only access lists and roles were compared, and a table's owner was left out of those.

**Fix.** `way_back/rights.rs` also compares owners, policies, row security, default privileges and roles' connection limits.

**Left.** A policy's conditions are not compared, since each side prints them its own way. So ALTER POLICY ... USING goes unnamed.

**Test.** `old_owners_policies_defaults_and_limits_are_named`, in `cluster/way_back.rs`.

**Cost.** Four more queries of each side's catalog, before anything is closed.
