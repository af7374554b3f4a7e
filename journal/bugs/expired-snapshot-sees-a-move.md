# A statement whose snapshot had expired was told that its row had moved to another key

Area: snapshots. Kind: wrong. Outcome: fixed.

Newly found, by `--seed 3151176 --stack full --sql`. A `SELECT ... FOR NO KEY UPDATE` waited 1.4 s for a row, in a run whose snapshots last 0.5 s.
It failed with 40001, "tuple to be locked was already moved to another primary key", though no key ever changed.

**The cause.** A statement that finds its row changed asks when the row's two marks, "moved" and "deleted", were last written. A leaf dates an absent
key by the last deletion that it has forgotten. Here that was of another key, and later than the expired snapshot, so both marks seemed new.
Had the marks been on two leaves, only "deleted" might have seemed new, and the row would have been skipped in silence. We did not see that.

**The fix.** If a mark seems new, the statement also reads the marks as of its snapshot. That fails with "the snapshot is too old"
where the leaf has forgotten too much.

**The test.** The seed, which failed without the fix, and with it gives that error at the same statement. Like any seed, it may take another course after other changes.

**The cost.** One more round trip for a statement whose row was moved or deleted under it. A first statement whose snapshot expires during such a wait
now fails, where the false move made it run again unseen.
