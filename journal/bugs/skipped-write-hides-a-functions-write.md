# A skipped write hid a function's write

Area: statements. Kind: wrong. Outcome: fixed.

Found by a test of [an earlier fix](writing-cte-and-a-function-fail-an-update.md): `skipped_write_hides_a_functions_write.py`. A BEFORE trigger skipped a WITH query's write,
and a function then wrote that row. The statement dropped its own change, where PostgreSQL gives 27000.

**Cause.** A statement noted a row as its own even if a trigger had skipped the write.

**Fix.** It notes only the rows that it has changed, or that have left their partition.

**Cost.** None.

**Test.** `pgwire/tests/scenarios/alone/written-twice-or-named-twice.txt`.
