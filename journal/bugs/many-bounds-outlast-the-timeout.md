# Thousands of bounds on one column outlasted the timeout

Area: hangs. Kind: stop. Outcome: fixed.

The planner compared each bound on an indexed column with all the earlier ones, and heard no cancel meanwhile. With 60,000 it took 6 s.
It now takes 16 for the range of keys, and the rest only filter. No release had this.

Test: `scripts/grow-sql`, which failed without the fix, though it had passed an earlier run.
