# An import dropped large objects, and whatever else a dump leaves out

Area: moving. Kind: loss. Outcome: fixed.

`wrong/import_drops_large_objects.py`. Also gone without a word: publications and subscriptions, tables added to an extension, objects in the system's schemas, a half-built unique index,
the writes of a prepared transaction, and REVOKEs on built-in objects. Disabled foreign keys came back enabled, and stored transaction ids ahead of the target's own.

**Cause.** The rehearsal was trusted to find everything, but it sees only two sections of a dump. Since 17, large objects are in the third.

**Fix.** `inventory.rs` lists every catalog with the way that its rows travel, and refuses an unknown catalog, or an unknown column of those for roles and databases.
It is taken again at the cutover, since none of this is in the log.

**Test.** In `cluster/import_differences.rs`: `large_objects_stop_an_import_and_a_cutover`, `what_a_dump_leaves_out_or_alters_is_refused`, `a_catalog_or_an_attribute_of_a_later_release_is_refused`, `a_prepared_transaction_stops_a_plain_import`, `the_definitions_of_18_are_refused_and_not_altered`.
