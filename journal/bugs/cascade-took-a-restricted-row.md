# A cascade deleted a row that another key RESTRICTs

Area: statements. Kind: wrong. Outcome: fixed.

Newly found, as a sibling of the queue of triggers. With one key ON DELETE RESTRICT and another ON DELETE
CASCADE that reach the same row, PostgreSQL refuses the DELETE if the first was declared first. Here all
actions came before all checks, so the row was gone by then. Checks and actions now keep one order, that in
which the keys were declared.

Test: the end of `crates/sql/pgwire/tests/scenarios/alone/trigger-queue.txt`. It was played against `01ec486`,
and failed there. Cost: a statement with both makes its checks in smaller groups.
