# An import changed generated values beside a check, and called the table equal

Area: moving. Kind: wrong. Outcome: fixed.

Found by an independent test of the operator's tools: `import_recomputes_booked_values.py`. A fee's function had been replaced, and a booked fee of 10 became 20.

**Cause.** Only a query gives generated columns, and planning one may run a role's function as the reader. So they [were not compared](import-changes-computed-values.md) if a check or an index called one.

**Fix.** With `constraint_exclusion = off` the planner leaves checks alone, so those tables are compared in full. No setting does that for an index. Such a table is named, at the start and in the result. It needs consent
if a function of its generated columns was defined after them.

**Test.** In `cluster/import_differences.rs`: `generated_values_are_compared_beside_a_check_that_calls_a_function`, `generated_values_that_cannot_be_compared_need_consent_if_their_function_is_newer`.

**Cost.** A second read of those tables, by one job each.

**What is left.** Beside such an index, the values can't be compared, and [need consent unless they are sure to be the same](import-recomputes-values-beside-an-index.md).
SET ROLE would not confine the index's code, which can reset it, and a definer's function can't be made on a replica or in the snapshot's transaction.
A function that was only moved by SET SCHEMA needs consent too, since that writes the same row of `pg_depend`. `moving/import_refuses_what_it_could_copy.py` shows it. The refusal stays, as a changed value is worse.
