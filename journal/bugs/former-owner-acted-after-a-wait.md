# A former owner replaced a function or a view after waiting for its new owner

Area: privileges. Kind: security. Outcome: fixed.

Newly found. While a superuser took over a role's function, the role sent CREATE OR REPLACE. That waited, and then put its body into the
superuser's function. GRANT, REASSIGN OWNED and DROP OWNED went through in the same way.

**Cause.** Ownership was checked before the wait for the lock, and not after it.

**Fix.** It is checked again.

**Test.** `cluster/privileges.rs::a_former_owner_that_has_waited_changes_nothing`.
