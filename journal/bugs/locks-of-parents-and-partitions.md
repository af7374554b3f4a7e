# The wrong statements waited for a table or a partition

Area: schema-changes. Kind: promise. Outcome: fixed.

The review of `69d893fa` found it (`schema-changes/exclusive_lock_keeps_out_the_wrong_ones.py`, `schema-changes/copy_waits_for_an_unrelated_partition.py`, `schema-changes/row_move_is_refused_beside_a_dropped_key.py`). EXCLUSIVE MODE stopped readers and not a foreign key's check, a COPY waited for any partition of its parent, and a moving row got 0A000.

**Cause.** Whoever locked a partition's rows, or checked a key, entered only as a reader. A load entered every partition. A move compared two layouts of different ages.

**Fix.** A scan says what it does with its rows (`RowUse`), and enters that lock. Loads and single rows share `enter_holder`. A move asks the catalog for its destination's ancestors.

**Test.** The scenarios `exclusive-mode.txt` and `unlike/copied-definitions.txt`, and `beside_ddl::a_copy_waits_only_for_the_partitions_that_hold_its_parents`.

**Cost.** A foreign key's check enters one more table lock.
