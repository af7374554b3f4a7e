# A WHERE missed a setting that its own statement had changed

Area: statements. Kind: wrong. Outcome: fixed.

Newly found. An UPDATE or DELETE whose WHERE read `current_setting`, itself or through a STABLE function, did not see a
`set_config` that its SET, its RETURNING or a BEFORE trigger had made for an earlier row. The lock read a batch of rows ahead,
since only a volatile condition was thought able to tell. It now takes one row at a time if its input may read a
setting and something between the rows may change one (`plan/effects.rs`).

That costs a round trip for each row, for instance where a table has both a policy on `current_setting` and a BEFORE
trigger for each row. It was not measured.

Test: `crates/sql/pgwire/tests/scenarios/alone/settings-between-rows.txt`, which failed without the fix.
