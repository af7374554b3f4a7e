# DROP DATABASE stranded a transaction that was prepared meanwhile

Area: backups. Kind: stop. Outcome: fixed.

The review of `69d893fa` found it, with `copies/dropped_database_strands_a_prepared_transaction.py`. No one could finish it.

**Cause.** The drop looked for prepared transactions only at its start.

**Fix.** PREPARE enters a table lock of its database, which a drop closes last. One that is stranded already can be finished from any database.

**Test.** `two_phase::none_is_left_in_a_database_that_is_dropped_meanwhile`.

**Cost.** None.
