# Object ids ended at 2^31, and were never used again

Area: hangs. Kind: stop. Outcome: fixed.

Listed without a script. Every object takes ids from one counter, temporary tables too, and at its end no object could
be created. At 50 temporary tables a second that took 165 days.

The counter now only rises, and an id is its value within a lap. From the second lap on, a thread reads all definitions once in
four million draws, and passes over the ids that they mention: members, array types and dangling references too. Two things stood in the way.
No node knew the ids of other connections' temporary objects, which are now in a register. And loading the catalog linked composite types in
order of id, and now does so in order of depth.

The counter's row is the same, so old stores, backups and standbys need nothing. Trees have ids of their own, 2^42 for each start of a shard.

Cost: one more read at the commit of DDL that has drawn an id. It refuses a transaction that has been open for half a lap.

Tests: `catalog/tests/object_ids.rs`, and `nested_types_are_stored_and_loaded_once`.
