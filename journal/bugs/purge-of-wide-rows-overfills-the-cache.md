# A purge of wide rows overfilled the cache

Area: moving. Kind: stop. Outcome: fixed.

Found by `feed/purge_of_an_unpublished_table_exhausts_a_node.py`, once the capture's part was fixed. A DELETE of 3,000 rows of 1 MB took two nodes from 0.4 to 1.7 GB each, with no slot at all, and on `69d893fa` too.

**Cause.** A leaf with a lock can't be evicted. A transaction forgets a row that it deletes, so it took tens of thousands of such locks before it spilled.

**Fix.** A forgotten row of 8 kB or more counts towards the next spill. A SERIALIZABLE transaction spills no locks, and so still keeps those leaves.

**Test.** `a_purge_of_a_few_wide_rows_spills` in `txn/tests/transaction.rs`.

**Cost.** A transaction that deletes or updates wide rows spills sooner.
