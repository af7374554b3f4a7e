# A prepared SET still worked after NOSUPERUSER

Area: access. Kind: security. Outcome: fixed.

A tester prepared `SET session_replication_role = replica` on one node, lost SUPERUSER on another, and then ran it.

**Cause.** A thread reads the catalog again when it binds or enters a plan. SET has none, and looked only for `role` and `session_authorization`.

**Fix.** Every SET and RESET looks. The other statements without a plan either check no right, or read the catalog as they begin.

Test: `privileges::a_prepared_set_needs_the_right_when_it_runs`.
