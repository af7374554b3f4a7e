# After an upgrade, a TRUNCATE or rewrite from before it ended all slots

Area: moving. Kind: stop. Outcome: fixed.

Found by its test, and never released. A transaction of `69d893fa` had truncated a table, and was prepared or not yet captured. All slots were then lost, with "a row of the change feed is unreadable".

**Cause.** Its note has a list of tables, and a table had gained a field at its end. The catalog's rows are padded for that, but in a list the next table begins there.

**Fix.** A note's tables are read with the fields that they had then.

**Test.** `a_slot_of_the_last_release_gets_what_was_unread_uncaptured_or_prepared` in `cluster/feed/upgrade.rs`.

**Cost.** None.
