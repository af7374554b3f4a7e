# The way back ended at a switchover, and died unnoticed in a failover

Area: moving. Kind: loss. Outcome: fixed.

Found by a tester. PostgreSQL kept calling the site that had become the standby. After a failover, the status and its metrics said nothing.

**Cause.** The subscription did not get `target_session_attrs`. The watch counted only slots that exist, and a failover loses them.

**Fix.** It asks for `read-write`, and its role overrides a closed database's default. A way back's role without its slot counts as stopped, except on a standby.

**Cost.** The feed's scribe reads the roles at most once a second, after DDL. A subscription that 0.6 made keeps its old keywords.

**Test.** `way_back::a_way_back_goes_on_after_a_switchover_and_is_missed_after_a_failover`.
