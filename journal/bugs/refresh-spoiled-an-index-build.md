# REFRESH CONCURRENTLY spoiled an index that was being built

Area: schema-changes. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it (`schema-changes/refresh_spoils_an_index_that_is_being_built.py`). The index returned rows that were gone.

**Cause.** The refresh deleted only the entries that had been written so far.

**Fix.** It waits for the builders' lock, as in PostgreSQL.

**Test.** `beside_ddl::a_concurrent_refresh_waits_for_an_index_build`.

**Cost.** That wait.
