# A large COPY failed for an old row that had no parent

Area: bulk. Kind: promise. Outcome: fixed.

`large-statements/large_copy_checks_the_old_rows.py`, from a test of the fixes to large statements. The COPY got 23503 for a key that was not in its file.

**Cause.** A load that checked its foreign keys last read them from the whole table. So did one that was written in parts to a table that refers to itself.

**Fix.** It keeps its own rows' keys on a `Spool`, which spills, and checks those. Only a private load of an empty table still reads the table.
Skipping the rows of the old tree would not do, since a second load in one transaction fills the same tree as the first.

Test: cluster `large_statements::a_private_load_checks_the_parents_of_just_its_own_rows`.

**Cost.** A large COPY into a table that has both rows and foreign keys parses its lines without workers. It no longer checks the old rows.
