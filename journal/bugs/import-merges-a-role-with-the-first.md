# The members of a source's role named tidepool became members of the target's superuser

Area: moving. Kind: security. Outcome: fixed.

Newly found.

**Cause.** Roles are matched by name, and the target's first role is left as it is.

**Fix.** The import refuses a source whose ordinary role has that name or the importing role's, if it owns anything or has members.

**Test.** In `cluster/importing.rs`: `an_ordinary_role_does_not_become_the_targets_first`.
