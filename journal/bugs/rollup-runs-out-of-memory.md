# A ROLLUP with many groups ran out of memory

Area: statements. Kind: stop. Outcome: fixed.

`GROUP BY ROLLUP (account, month)` failed with 53200 where a plain GROUP BY spilled. So did a recursive UNION, RETURNING, and a hash join whose order the plan relied on.

**Cause.** An aggregate set whole input rows aside, and a row belongs to one group in each set, of which only some may be in memory. The others had no way to spill.

**Fix.** A row's evaluated inputs are set aside once for each set that needs it. The others use a set of rows on disk, a shelf and a sort.

**Test.** `spilling_changes_no_answer` in `sql/query/tests/sql/limits.rs`.
