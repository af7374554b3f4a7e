# A trigger, a policy or a generated column ended all increments of its table

Area: fast-paths. Kind: promise. Outcome: fixed.

A tester found that a trigger which never fires took a lazy bank to a twentieth of its rate. The manual named no such condition.

**Cause.** An increment stood in only for the statement and the table's CHECKs, and gave up at any other duty.

**Fix.** It now stands in for policies and for triggers that need not see the sum, and calls the AFTER triggers that don't name it.
[The design](../increments-beside-triggers.md) says which still lock, and why.

**Tests.** `protocol/trips.rs::a_table_may_have_whatever_does_not_read_the_sum`, and `increments-beside-triggers.txt` in `alone` and `racing`.
