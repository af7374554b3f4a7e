# A second VACUUM FULL ended an import

Area: moving. Kind: stop. Outcome: fixed.

Found by a test of [the first fix](vacuum-full-ended-an-import.md): `moving/chore_at_the_source_ends_the_import.py`. The table had no TOAST table, and a column that was added with a default and had lost it.

**Cause.** After a second rewrite, the source's catalog no longer shows whether the first was VACUUM FULL or ALTER TYPE ... USING. The import assumed the worse.

**Fix.** Such a table is in doubt. It is compared at one point of the log, while the source stays open, by the step that takes in new partitions. If it is equal, the fingerprint is renewed. No cutover passes a doubt, whatever
`--skip-comparison` says. Comparing it only at the cutover was the first plan, but a new partition would have renewed the fingerprint and lost the doubt.

**Test.** `a_table_that_was_rewritten_twice_is_judged_by_its_rows`, in `cluster/import_chores.rs`.

**Cost.** The table is read once on both sides, and no changes are applied meanwhile.
