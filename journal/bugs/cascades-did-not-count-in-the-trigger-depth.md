# A foreign key's action did not count in `pg_trigger_depth()`

Area: SQL. Kind: wrong. Outcome: fixed.

In PostgreSQL an action is itself a trigger. A child's BEFORE trigger thus sees a depth of 2 in a cascade, and `WHEN (pg_trigger_depth() = 0)` picks out direct writes.
Here they saw 1 and 0, so a trigger that was meant for direct writes also ran for cascades. Random cascades with triggers left other rows than on PostgreSQL.

An action now counts while it writes. Its AFTER triggers run later, at the outer statement's depth, as in PostgreSQL.

Test: the script `alone/depth-of-cascades.txt`.
