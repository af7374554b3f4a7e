# VACUUM FULL ended an import

Area: moving. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa`: `moving/vacuum_full_ends_the_import.py`.

**Cause.** The fingerprint has each column's `xmin`, to notice ALTER TYPE ... USING. VACUUM FULL and CLUSTER write the columns that were added with a default.

**Fix.** For those it also keeps an oid that only USING changes: the default's, or the TOAST table's (`import/src/fingerprint.rs`). With neither, the order of the
catalog's writes tells, but only until the table's next rewrite, after which the import stops as before. The mark that a first CLUSTER leaves on its index no longer counts.

**Test.** `vacuum_full_is_told_from_a_rewrite_of_an_added_column`, in `cluster/import_chores.rs`.

**Cost.** None.
