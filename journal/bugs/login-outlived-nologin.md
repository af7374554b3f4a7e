# A login that had begun went by the role as it was then

Area: privileges. Kind: security. Outcome: fixed.

Shown by `privileges/login_outlives_nologin.py`. NOLOGIN and DROP ROLE did not stop it.

**Cause.** The role was read once, before the exchange of the password.

**Fix.** It is read again afterwards, and must be the same role with the same password.

**Test.** `cluster/privileges.rs::a_login_that_has_begun_goes_by_the_role_as_it_is_at_the_end`.
