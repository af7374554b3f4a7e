# Fixes of the binder and of copied definitions brought five bugs

Area: statements. Kind: wrong. Outcome: fixed.

An independent test of those fixes found it (`answers/argument_loses_its_domain_and_calls_another_function.py`, `answers/patched_row_of_sixty_columns_is_too_deep.py`, `answers/inlined_call_before_in_or_between_reads_the_whole_table.py`, `answers/staging_table_waits_for_a_replaced_function.py`, `answers/parse_runs_a_forbidden_function.py`, `answers/nested_whole_rows_outlast_the_timeout.py`, `answers/pg_typeof_forgets_a_variables_domain.py`). The first five were in no release. The last two are siblings that the fixes had missed.

**Cause.** Once calls went by domains, each place that forgot one chose another function. Each field of a built row copied the whole row. A call that was not yet inlined was shared, which hid it from indexes. A model held parts that were not copied. A denied statement was planned as the superuser.

**Fix.** Bodies in RETURN, EXECUTE, records, recursions, functions in FROM and three aggregates pass domains on, and `pg_typeof` reads them. A field is taken out of a built row. The sharing is undone after inlining. Each copier trims its model. `Plan::outline` only binds. A whole row's type is bounded wherever it is named.

**Test.** The ends of the scenarios `domains-in-calls.txt`, `meaning-before-inlining.txt` and `unlike/copied-definitions.txt`, and three tests in `protocol/limits.rs`.

**Cost.** EXECUTE ... USING a domain's value is bound each time.
