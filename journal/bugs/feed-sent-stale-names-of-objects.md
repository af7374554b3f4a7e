# The feed sent a `regclass` by a stale name

Area: feed. Kind: wrong. Outcome: fixed.

Found by a tester. After a table was renamed and its name used again, a subscriber deleted the wrong row of a table that was keyed by `regclass`. A name that the writer's path had left unqualified stopped the subscriber.

**Cause.** A stored value has the name that its first writer saw. Queries look the name up again, and the feed did not.

**Fix.** The writer of a change records each object's full name at that moment, at any depth of arrays and composites. The reader leaves out a schema that its own path finds.
Looking names up in the reader's catalog alone would be wrong for a consumer that is behind a rename.

**Test.** `feed::decoding::objects_go_by_the_names_that_they_had_at_the_change`.

**Cost.** A followed table with such a column takes row locks for increments, and is not written by workers. Changes that 0.6 has recorded keep their names.
An object that has been renamed since the reader began, or since the change, keeps its schema unless that is the first of the path, where PostgreSQL might leave it out.
