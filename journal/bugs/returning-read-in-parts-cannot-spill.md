# RETURNING could not spill if a loop or a fetch size read it

Area: large-transactions. Kind: promise. Outcome: fixed.

`large-statements/returning_read_in_parts_cannot_spill.py`, from a test of the fixes to large statements. Over 64 MB of rows got 53200.

**Cause.** A cursor runs a write to its end at once, and kept the rows in a list in memory.

**Fix.** It keeps them on a `Spool`, which has a temporary file. So do all other statements that are no plain queries, such as FETCH and EXECUTE.

Test: cluster `large_statements::returned_rows_spill_when_they_are_read_in_parts`. Cost: each row is copied once more, and those in memory count towards the node's limit for statements.
