# `tableoid` and the WHERE of COPY revealed withheld columns

Area: access. Kind: security. Outcome: fixed.

Found by the review of `69d893fa`: `access/tableoid_reveals_a_withheld_column.py` and `access/copy_where_reads_a_withheld_column.py`. Both had been judged harmless.
But `tableoid` gives a row's partition key, and COPY's WHERE sees the defaults that are about to be stored.

**Cause.** Column privileges were checked by slot, for the declared columns of a scanned table. `tableoid` is none, and COPY binds its WHERE like a CHECK.

**Fix.** `tableoid` takes SELECT on the table, also as `old.tableoid`. COPY requires it on each column that its WHERE uses, also through the whole row.

**Cost.** A role with column grants alone can't read `tableoid`.

**Test.** `tableoid_and_the_where_of_copy_take_select` in `cluster/hidden_values.rs`.
