# An upgrade missed the indexes whose functions had mended queries

Area: statements. Kind: wrong. Outcome: fixed.

Found by tests of the upgrade: `upgrade_misses_indexes_of_other_mended_answers.py` and `upgrade_leaves_an_index_that_follows_datestyle.py`. A lookup missed its row, and a unique index took a duplicate.

**Cause.** The upgrade knew three fixes that change a function's answers, and there are more. Nothing looked at old definitions with `quote_literal` of a date.

**Fix.** A function is also in doubt if it has a subquery, a window, grouping sets, a view, an aggregate of its own, `pg_typeof` or GET DIAGNOSTICS. No query reads an index that follows the styles,
and `tidepool check` names it, or such a generated column. Until that is defined anew, writers with different styles can still store duplicates, and its dump does not restore.

**Test.** `its_indexes_on_functions_with_mended_queries_are_rebuilt` and `its_indexes_that_follow_the_styles_are_not_read_and_are_named_by_the_check`.

**Cost.** More indexes are rebuilt once.
