# An import kept the old rows of a table that was replaced or rewritten

Area: moving. Kind: wrong. Outcome: fixed.

Shown by `moving/import_misses_a_replaced_table.py`.

**Cause.** The fingerprint was of the dump's text alone.

**Fix.** It also has each table's oid, and the transaction that last wrote each column's definition. The table's file would be the wrong thing to take: TRUNCATE and VACUUM FULL change it too, and do no harm. It is compared again after the source is closed.

**Test.** In `cluster/importing.rs`: `a_table_that_was_replaced_or_rewritten_stops_the_import`.
