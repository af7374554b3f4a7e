# A foreign key trusted an index that lacked its rows

Area: schema-changes. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it (`schema-changes/reindex_hides_a_parent_from_an_older_snapshot.py`, `locks/match_full_accepts_half_a_key.py`). A parent was reported missing after REINDEX, and MATCH FULL took half a key.

**Cause.** The first read a new tree at an older snapshot. The second looked for a row with a NULL in a partial index that leaves those out.

**Fix.** `require_past_new_index` goes by the newest entry and the snapshot's row. A search for a key with a NULL uses no partial index.

**Test.** The scenario `parents-beside-ddl.txt`.

**Cost.** Two more reads before a 23503 above READ COMMITTED.
