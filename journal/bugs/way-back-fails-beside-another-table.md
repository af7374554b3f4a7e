# The way back failed after the cutover if the target had a table of its own

Area: moving. Kind: stop. Outcome: fixed.

Found by a test of the fix: `moving/way_back_fails_beside_another_schema.py`.
The dry run passed and the cutover committed. PostgreSQL was then closed and followed nothing, and that table refused UPDATE if it had no key.

**Cause.** The publication has all tables, and PostgreSQL can't subscribe if it lacks one. The rehearsal subscribes to no real publication.

**Fix.** The rehearsal compares the two lists of tables and refuses, and so does the cutover just before it publishes. Publishing only the other schemas would bring back [a loss](way-back-misses-a-new-schema.md).

**Test.** `cluster/way_back.rs::a_table_of_the_targets_own_is_named_before_the_source_is_closed`.

**Cost.** Such a table must move to another database or be UNLOGGED. `69d893fa` made a way back beside one in another schema.
