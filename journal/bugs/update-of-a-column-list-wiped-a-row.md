# An UPDATE of a column list changed 257 rows, and wiped one

Area: bulk. Kind: loss. Outcome: fixed.

`large-statements/update_of_a_column_list_wipes_a_row.py`, from the review of `69d893fa`: `UPDATE t SET (a, b) = (SELECT ...)` answered
"UPDATE 1000", but wrote all rows after the 256th to one key, with NULL in the other columns. Or it failed with a false 23502.

**Cause.** The binder puts a Project between the write and its lock. `Delegating` took that for the write's source, and cut pieces that had
neither the row's key nor its old columns. `suits` listed what rules a plan out, and this was not on the list.

**Fix.** `has_known_shape` names the plans that may be cut: an UPDATE or DELETE right above its lock, and an INSERT or MERGE with no lock. It also
asks that each slot which the write reads is in a piece, or is filled by the write itself. All else takes the plain path.

**Test.** `delegated_shapes.rs` among the cluster tests, which failed before the fix.

**Cost.** This form of UPDATE runs on one thread.
