# A silent node kept its sessions when its cluster became a standby, or was promoted

Area: backups. Kind: loss. Outcome: fixed.

Found by the test of the operator's tools, as `silent_node_keeps_its_sessions_through_a_change_of_role.py`. A pooled connection deleted rows on a standby. After a promotion, another got 25006 for good.

**Cause.** A session read the standby's mark once. The tool ended those that `pg_stat_activity` showed, which lacks a silent node's.

**Fix.** Every member must confirm that it has ended its stale sessions. A node does the same whenever it joins, and a session reads the mark again before its first transaction in a new incarnation.

Test: `standby_sessions::a_node_that_missed_the_change_ends_its_sessions_and_a_second_promotion_ends_none`.

**Cost.** One comparison for each transaction, and one read for each session after an eviction.
