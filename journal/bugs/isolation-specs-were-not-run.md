# Nothing ran PostgreSQL's isolation specs

Area: snapshots. Kind: promise. Outcome: fixed.

Listed without a script, as a hole in the tests. `scripts/replay-isolation` now plays them on both, and compares each step's rows and
errors. It needs a checkout of PostgreSQL, so CI does not run it. It found the bug of `create-database-fails-beside-drop-role.md`.

A third of the specs differ or wait longer. None of those was changed: `crates/testing/differential/regression/isolation.txt` has the
reasons. They are given by spec, so a new difference in a listed spec goes unnoticed. Permutations in which tidepool fails to serialize are
counted, and not compared further.
