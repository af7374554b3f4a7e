# An INSERT gave a later row's error

Area: large-transactions. Kind: wrong. Outcome: fixed.

The review of large statements saw it: row 4's 22012 came where PostgreSQL gives row 2's 23505.

**Cause.** An INSERT makes up to 256 rows before it stores the first, and failed as soon as one could not be made.

**Fix.** It keeps that error until the rows before it are stored.

**Test.** `the_first_row_at_fault_gives_the_error` in the cluster tests.

**Cost.** Such a statement takes locks, and may wait, before it fails.
