# An UPDATE OF trigger did not fire through a parent, or for a generated column

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/update_of_trigger_skipped.py`. A writer learnt which columns were set only while firing
the named table's statement triggers. It now always knows them. `TableLayout::is_set` adds the generated
columns by PostgreSQL's rule.

Test: `crates/sql/pgwire/tests/scenarios/alone/trigger-queue.txt`. It was played against `01ec486`, and failed
there.
