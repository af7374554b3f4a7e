# A COPY that overlapped a migration landed in a retired table, or in other columns

Area: bulk. Kind: loss. Outcome: fixed.

`bulk/copy_is_overtaken_by_ddl.py`: the COPY was acknowledged, and its values were gone or in the wrong place.

**Cause.** It held no table lock while it read its input, and at its end fitted its rows to the new definition by position.

**Fix.** It enters the table's locks first, as in PostgreSQL, and the refitting is gone. The lock had been left out because two large loads
would deadlock when both went private. Now the one that is told of the deadlock stays an ordinary transaction, writes a part at a time, and
spills. A COPY that tries again in a new transaction gets 40001 unless the table is as it was.

**Tests.** `ddl_waits_for_a_copy_that_is_reading_its_input` among the cluster tests of `bulk_steps.rs`, which failed before the fix.
`two_large_copies_into_one_table_both_succeed` guards the other side.

Two tests in `schema.rs` ran DDL to its end in the middle of a COPY, on one thread, as PostgreSQL would not let them. They now demand that the DDL waits, and
then the same of the rows: that the domain's check is not broken, and that the altered table has them, with its indexes.

**Cost.** DDL waits for a slow COPY. Of several large loads into one table at once, all but one write each row twice.
