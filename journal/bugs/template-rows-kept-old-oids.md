# In a template's copy, stored `regclass` values named the template's objects

Area: names. Kind: wrong. Outcome: fixed.

Shown by `names/template_copy_keeps_old_ids.py`, `names/template_rows_keep_the_old_oids.py`. They equalled nothing, and
a primary key took a duplicate.

**Cause.** Objects get new ids in a copy, and rows were copied byte for byte.

**Fix.** `ddl/src/template.rs` renumbers such values, also in arrays and composites, and builds the keys and plain
indexes that hold them anew. If a partition key or another kind of index would change, the copy is refused with 0A000.

**Test.** `cluster/meanings.rs::the_rows_of_a_copied_database_name_its_own_objects`.

A column of plain `oid` is a number, and stays as it is.
