# A plain import failed at its end on a materialized view, after a clean dry run

Area: moving. Kind: stop. Outcome: fixed.

Found by independent tests: `materialized_view_over_row_security_fails_the_import.py`, and `moving/materialized_view_fails_the_import_at_its_end.py`.

**Cause.** The rehearsal filled the views while the importing role still owned everything. The import fills them as their owners' stand-ins, which policies and privileges bind.

**Fix.** The rehearsal fills them after it has given out owners and rights, so they are named before anything is copied. `row_security` stays off: a policy that asks for `current_user` would give a stand-in other rows.

**Test.** `a_materialized_view_that_its_owner_could_not_fill_is_named_before_the_copy`, in `cluster/import_chores.rs`.

**Cost.** None.

**What is left.** The rehearsal's tables are empty, so it misses a function that is called only for each row. The second script now shows that.
