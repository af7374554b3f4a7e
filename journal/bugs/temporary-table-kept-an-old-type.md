# A temporary table kept its own copy of a type that another connection altered or dropped

Area: names. Kind: wrong. Outcome: fixed.

Shown by `names/temporary_table_keeps_an_old_type.py`. Copied into a permanent table, its rows were unreadable or had
other labels.

**Cause.** Temporary definitions are laid over the catalog, and no one else can see or update them.

**Fix.** They are linked to the present types whenever the catalog under them changes. One whose type or table is gone,
or whose text no longer means the same, fails with 55000 until it is dropped.

**Test.** `cluster/meanings.rs::a_temporary_table_follows_a_type_that_another_connection_alters`. And
`a_temporary_object_that_has_lost_its_ground_can_only_be_dropped`.

PostgreSQL refuses the other connection's DROP instead. That would need temporary definitions to be stored.
