# A role with no grants could hold any table, database or role locked

Area: privileges. Kind: security. Outcome: fixed.

Shown by `privileges/locks_taken_before_privilege_check.py`. LIKE and OWNED BY held off DDL in the same way.

**Cause.** DETACH and ALTER DATABASE locked first and checked afterwards. ALTER ROLE waited for anyone who was granting
the role something.

**Fix.** Each checks, locks, and checks again. ALTER ROLE and changes of membership close only the role's definition.
DROP ROLE still waits for such a grant, as in PostgreSQL.

**Test.** `cluster/privileges.rs::a_role_that_is_denied_holds_no_lock`.
