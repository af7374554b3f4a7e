# A row of 1 MB took 1.5 GB if it came after the 256th

Area: large-transactions. Kind: stop. Outcome: fixed.

`large-statements/row_257_is_copied_with_its_types.py`, from a test of the fixes to large statements. The node went far past `--memory-mib`.

**Cause.** Each record that was sent or spilled was written with its whole type, with all labels of its enums, and was read with a copy of its own, which nothing counted.

**Fix.** `types/src/shared_types.rs`. An array, an aggregate's state and a spilled block spell each type once. Records that are read one by one, as from a parallel query's workers,
share the type that the thread last read. Stored forms are as they were.

Tests: cluster `large_statements::a_late_row_is_copied_without_a_type_for_each_of_its_records`, and those in `shared_types.rs`.

**Cost.** Messages with arrays of records have a new form. A record that is sent by itself still takes its type along.
