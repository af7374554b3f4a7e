# ROW_COUNT missed a row that had a NULL

Area: statements. Kind: wrong. Outcome: fixed.

Found by a test of the fixes (`answers/row_count_misses_a_row_with_a_null.py`), after PL/pgSQL's `x := column FROM table`.

**Cause.** It ran as a scalar subquery, which gives NULL for no row too.

**Fix.** The subquery gives a row around the value.

**Test.** The scenario `rows-of-expressions.txt`.

**Cost.** Two small allocations for each such assignment.
