# A second `promote` ended every session

Area: backups. Kind: promise. Outcome: fixed.

Found by the test of the operator's tools, as `second_promote_ends_every_session.py`. Run again to read its times, it ended payments on the live cluster.

**Cause.** It ended all sessions, in case the first run had been interrupted before that.

**Fix.** It ends only those that take the cluster for a standby.

Test: `standby_sessions::a_node_that_missed_the_change_ends_its_sessions_and_a_second_promotion_ends_none`.

**Cost.** None.
