# `go-back --accept-loss` forced row security again, though a migration had lifted it

Area: moving. Kind: wrong. Outcome: fixed.

The table's owner then saw none of its rows. The same went for a trigger's ENABLE ALWAYS, and for what had been revoked from an owner.

**Cause.** The way back lifts those on PostgreSQL while it follows, so a migration that lifts them leaves no trace there. Without tidepool, the return restored those of the cutover.

**Fix.** Either guess can be wrong, so the return lists the statements and needs `--suspended=restore` or `leave`. The rows of PostgreSQL's catalogs can't narrow that down: a migration may have run only on tidepool, and an ENABLE TRIGGER that changes nothing writes none.

**Test.** Cluster `way_back::a_return_without_tidepool_does_not_guess_whether_a_guard_was_lifted`.
