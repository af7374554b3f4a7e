# Texts of two collations were compared

Area: SQL. Kind: wrong. Outcome: fixed.

`german IS NOT DISTINCT FROM swedish` gave an answer, where PostgreSQL gives 42P22. So did some forty of its kin: NULLIF and IN with a literal, ANY, comparisons and searches
of arrays and rows, `strpos`, `replace` and the like, and GROUP BY, DISTINCT and PARTITION BY, which get 42P21.

**Cause.** Equality is the same under all our collations, so only `=` between two typed texts asked for one.

**Fix.** Every call that compares texts goes through `check_collation`, and every key of a sort or group through `check_collation_of_key`.

The first fix also failed definitions that release 0.5 had stored, and with them every read of their tables. A table's stored expressions are now excused, but for the plain comparisons that never passed.

**Test.** The table `pairs` in the differential script `collations.sql`, and `its_definitions_that_compare_two_collations_keep_working`.

**Not covered.** LIKE still answers, as in PostgreSQL 15. The error comes when the statement is bound, and PostgreSQL's only at the first pair of values.
