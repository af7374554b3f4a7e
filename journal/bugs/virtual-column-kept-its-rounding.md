# A virtual column kept the values of its old type

Area: schema-changes. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it (`schema-changes/virtual_column_keeps_its_old_rounding.py`). Equal amounts showed fees of 0.8 and 0.75.

**Cause.** Nothing recorded that the column was virtual, so ALTER TYPE cast its stored values.

**Fix.** The column says so, and is computed anew.

**Test.** The scenario `since-18/virtual-columns.txt`.

**Cost.** The table is rewritten. A column from an earlier release still counts as STORED.
