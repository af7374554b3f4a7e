# A role's search path ran as SQL on the target of an import

Area: moving. Kind: security. Outcome: fixed.

Shown by `moving/import_splices_role_setting.py`.

**Cause.** The value was put into ALTER ROLE unquoted.

**Fix.** `access.rs` splits it into names as PostgreSQL does, and quotes each.

**Test.** In `cluster/importing.rs`: `a_roles_setting_is_not_run`.
