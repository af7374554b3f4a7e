# A refusal made a table of the last release unreadable

Area: statements. Kind: stop. Outcome: fixed.

Newly found, by starting this build on files that `01ec486` wrote. The [fix for regular expressions](regular-expression-ignored-collation-c.md)
under COLLATE "C" refused `~ ANY` and `~ ALL` with 0A000. A table with one in a CHECK then took no writes, and one with
it in an index's WHERE could not even be read. Each pattern of the array is now marked as a single one is.

Test: `crates/sql/pgwire/tests/scenarios/alone/any-pattern-under-c.txt`, which failed without the fix.
