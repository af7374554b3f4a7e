# A set of values of over 2 kB could not spill

Area: large-transactions. Kind: promise. Outcome: fixed.

`large-statements/subquery_of_wide_values_cannot_spill.py`, from a test of the fixes to large statements. IN, NOT IN and a recursive UNION got 53200 at half of `work_mem`.

**Cause.** The first row of each spilled block stayed in memory, and a wide row is a block of its own.

**Fix.** Such signposts are spaced by their own size and that of the set, so their memory grows with its logarithm. Between two of them it searches the blocks by halves.

Test: cluster `large_statements::a_set_of_wide_values_spills`. Cost: a lookup in a spilled set may read a few blocks in place of one.
