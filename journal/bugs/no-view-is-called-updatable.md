# `information_schema` called no view updatable

Area: statements. Kind: wrong. Outcome: fixed.

Found by rereading the caveats in `docs/compatibility.md`. `is_updatable` and `is_insertable_into` said NO of views that can be written.

**Cause.** The catalog makes those rows, and only the binder, which lies above it, knows the answer.

**Fix.** The executor fills it in, by binding each view as the target of an INSERT (`query/src/execute/updatable.rs`). A view that tidepool
refuses to write, such as one over row-level security, stays NO.

**Cost.** A query of `tables`, `columns` or `views` there binds each view once.

**Test.** `crates/sql/pgwire/tests/scenarios/alone/updatable-views.txt`.
