# A table's row type knew neither its numbering nor its domains

Area: schema-changes. Kind: wrong. Outcome: fixed.

An independent test found it (`schema-changes/row_shifts_after_attach_and_rename.py`, `answers/row_with_a_domain_is_mislabelled_in_binary.py`). The second script is the review's. A held row's values moved to other columns after ATTACH PARTITION and a rename, and asyncpg rejected a row with a domain.

**Cause.** Renumbering was guessed from the names. The binary format named base types.

**Fix.** The columns count their renumberings, and the guess is gone, so columns may trade names again. The type has its fields' domains.

**Test.** The end of the scenario `unlike/rows-across-migrations.txt`, and `domain_parameters::a_row_in_binary_names_the_domain_of_its_field`.

**Cost.** Two bytes for each column of a stored definition.
