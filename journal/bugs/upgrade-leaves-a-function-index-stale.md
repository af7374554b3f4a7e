# An upgrade left an index on a mended function stale

Area: statements. Kind: wrong. Outcome: fixed.

Found by a test of the fix: `answers/upgrade_leaves_an_index_of_a_mended_function_stale.py`.
After an upgrade a lookup missed its row, and a unique index took a duplicate.

**Cause.** The fixes for [polymorphic defaults](polymorphic-default-is-rounded.md) and [records' names](record-named-like-its-function.md)
changed what immutable functions return, and nothing computed their stored results again.

**Fix.** Tables and functions now tell whether a release before format 12 stored them. An old index, generated column or partition key
that may reach such a function is doubtful, so the first connection computes it again (`catalog/src/old_calls.rs`). No other table is locked.
For columns and keys that was [a mistake](upgrade-rewrote-booked-values.md), and was taken back.

Stored types were left at first, and [mended later](upgrade-kept-a-calls-old-type.md).

**Test.** `its_indexes_on_calls_that_have_changed_are_rebuilt_and_its_rows_are_kept`, in `cluster/last_release.rs`.

**Cost.** One rebuild. With an old index on a user's function, connecting and binding look through the catalog for its callees.
