# The pretty form of a constraint dropped TRIM's brackets

Area: statements. Kind: wrong. Outcome: fixed.

Listed without a script. Reproduced: the text could not be run. `brackets.rs` had a list of words after which
brackets are syntax. It now has the list of those after which they are not.

Test: `crates/sql/pgwire/tests/scenarios/alone/constraints-after-ddl.txt`. It was played against `01ec486`,
and failed there.
