# The way back took a fee twice, or stopped at a policy

Area: moving. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa`: `moving/way_back_fires_always_triggers_again.py`, `moving/way_back_stops_at_forced_row_security.py`.
An ENABLE ALWAYS trigger fired again on PostgreSQL. From 16 on, the subscription also stopped at FORCE ROW LEVEL SECURITY, or at a privilege that a table's owner had given up.

**Cause.** Nothing prepared PostgreSQL's tables for rows that had passed all that on tidepool.

**Fix.** `way_back/suspension.rs` suspends them in the transaction that subscribes, and restores them in the one that opens PostgreSQL. `run_as_owner` would have let the owners' code run as a superuser.

**Test.** `cluster/way_back.rs::triggers_and_policies_do_not_act_twice_and_are_as_before_after_the_return`.

**Cost.** Whoever opens PostgreSQL by hand must run the statements that the cutover printed.
