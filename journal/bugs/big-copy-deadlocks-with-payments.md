# A big COPY into a table with a foreign key always deadlocked with the payments beside it

Area: bulk. Kind: promise. Outcome: fixed.

Found by running loads and DDL beside transfers: none of nine big loads succeeded, and all got 40P01 at their very end. PostgreSQL has no deadlock there.

**Cause.** A private load has closed its table. To check its foreign keys it then waited until the parent had no writers. But a transfer that has updated an account waits to insert its entry.

**Fix.** It closes the parent to writers only if that needs no wait. Otherwise it locks the parents' rows against deletion, as a small COPY does. That is slower if there are many of them.

Test: `bulk_steps::a_large_copy_does_not_deadlock_with_a_payment_that_waits_for_its_table`, seen to fail.
