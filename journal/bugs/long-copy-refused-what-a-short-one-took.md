# A long COPY failed beside a cursor, or for a parent that came later

Area: bulk. Kind: promise. Outcome: fixed.

From the review of `69d893fa`: `large-statements/large_copy_fails_beside_a_cursor.py` got 55006, and `large-statements/copy_into_a_partition_refuses_later_parents.py`
a false 23503.

**Cause.** A load that goes private closes its table, which a cursor forbids. And the loader's own test for a table that refers to itself forgot ancestors.

**Fix.** Beside a cursor it goes on with ordinary writes. The loader and the workers share `TableLayout::refers_to_itself`.

**Test.** `a_long_copy_does_what_a_short_one_would` in the cluster tests' `thresholds.rs`, which failed before the fix.

**Cost.** Such loads take the slower path.
