# A parallel restore of a dump failed, and left indexes invalid

Area: moving. Kind: wrong. Outcome: fixed.

`wrong/parallel_restore_of_dump_fails.py`.

**Cause.** `pg_depend` did not tie a key's index to its constraint, a partition's index to its parent's, or a foreign key to its tables. `pg_restore --jobs` orders its work by those.

**Fix.** They are listed.

**Test.** In `cluster/import_differences.rs`: `a_dump_restores_in_parallel`.
