# An early check let a cascade take a statement's new rows

Area: statements. Kind: wrong. Outcome: fixed.

`large-statements/early_check_lets_a_cascade_take_new_rows.py`, from the review of `69d893fa`: a statement that added children and removed their parents got 23503
at 4,000 rows. At 4,200 it committed, and a cascade had deleted some of its rows.

**Cause.** After 4,096 checks, those that hold are dropped, since a write that breaks one makes a check of its own. But a key with an action queues only the action.
And RESTRICT asks more than the later child's own check does.

**Fix.** The planner tells which statements may both write a child and take a parent away like that (`plan/early_checks.rs`). Those make each check in its turn.

**Test.** `a_statement_may_not_take_away_the_parents_of_its_own_rows` in the cluster tests' `thresholds.rs`, which failed before the fix.

**Cost.** Such a statement keeps all its checks, [in a temporary file](waiting-checks-fill-memory.md).
