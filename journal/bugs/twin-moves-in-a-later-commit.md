# A twin that moved in a later commit passed for the awaited row

Area: fast-paths. Kind: wrong. Outcome: fixed.

This was left by [an earlier fix](twin-passes-for-a-moved-row.md): `locks/waiter_takes_a_twin_after_several_commits.py`.

**Cause.** A mark keeps only its last time, so a second move from a key hid the first.

**Fix.** A row with unique keys that moves also renews the older of two more marks. So they hold the times of the last two moves, and the waiter requires that only one is after its snapshot.
A single mark for "has moved before" would have counted moves from before the snapshot too.

**Test.** `a_twin_that_takes_over_both_keys_and_moves_on_does_not_pass_for_the_awaited_row` in the cluster tests.

**Cost.** One more round trip and mark for each row that changes its primary key or partition, in a table with another unique index.
