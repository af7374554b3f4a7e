# A prepared transaction's lock on a lost page closed the whole cluster for good

Area: stalls. Kind: stop. Outcome: fixed.

Found by a tester. The row's page was damaged on all three stores, and its owner died. No table was served again, not even after a restart.

**Cause.** Prepared transactions' locks are taken again before anyone opens, and that wait had no end.

**Fix.** The recovery [quarantines the page's tree](../no-late-installs.md), and opens without it. The transaction can be rolled back, and the table dropped or truncated. The table's other pages can't be read meanwhile.

**Test.** `a_prepared_lock_on_a_page_that_all_stores_have_lost_stops_no_other_table`, the scenarios of `quarantine.rs`, and the simulator's ambushes `LosePage` and `LosePageInSql`.
