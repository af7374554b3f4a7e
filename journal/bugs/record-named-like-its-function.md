# A record named like its function lost its field

Area: names. Kind: wrong. Outcome: fixed.

Found by the test of clients and pools: `record_named_like_its_function_loses_its_field.py`.
In `refund(id, amount)` with `DECLARE refund transfers`, `refund.amount` meant the parameter. A refund of 20 paid 5000.

**Cause.** `Routine::look_up` tried `label.name` through all outer blocks before a nearer record.

**Fix.** It stops at a record of the label's name, in that block or within it. Reads, assignments, INTO and CALL all ask there. In SQL functions the label still comes first, as in PostgreSQL.

**Test.** `scenarios/alone/names-in-calls.txt`, which PostgreSQL passes too.

**Cost.** None.
