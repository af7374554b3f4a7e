# A purge of an unpublished table exhausted the capturing node

Area: moving. Kind: stop. Outcome: fixed.

Found by the test of the first fixes of the feed (`feed/purge_of_an_unpublished_table_exhausts_a_node.py`). A DELETE of 10,000 rows of 1 MB failed with 53200.

**Cause.** The capture read the old row beneath each intent of every table, in case the commit should publish it.

**Fix.** It reads no intents. A deletion's event has only the replica identity, and an unpublished table has none.

**Test.** `a_purge_takes_no_room_for_its_old_rows_and_each_change_has_its_own_position` in `cluster/feed/bounds.rs`.

**Cost.** That of [recording events](../recorded-events.md).
