# About a hundred unusual valid statements fail with an error other than 0A000

Area: statements. Kind: promise. Outcome: left.

Newly found as a known issue, though `docs/compatibility.md` gave the number. `scripts/replay-regression`
lists them as ErrorForSuccess. They have some fifty causes, each rare: a cast of a child's row to its parent's
type, `last(f)` for `f.last`, a box written without commas, CREATE VIEW without the privilege to read its
table. Each is a clear error, and nothing is lost. They were left for lack of time.

`tests/known-issues/statements/valid_statement_gets_another_error.py` shows three.
