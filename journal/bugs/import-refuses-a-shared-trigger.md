# An import refused a trigger's function that had a branch for each table

Area: moving. Kind: promise. Outcome: fixed.

One function served two tables, whose columns of one name had different types. The rehearsal said "function upper(timestamp with time zone) does
not exist", and the only way on was to leave the function out. It came with [the stricter rehearsal](dry-run-passes-broken-functions.md), and was never released.

**Cause.** The whole body was bound against the first table that had the trigger.

**Fix.** An error other than 0A000 counts only if that instruction fails for each of the tables.

**Test.** `sound_on_each` and `broken_on_both` in `cluster/import_differences.rs`.
