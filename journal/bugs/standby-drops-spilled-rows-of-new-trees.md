# A standby dropped what a transaction spilled into a table that it had just made

Area: backups. Kind: loss. Outcome: fixed.

`backups/standby_drops_spilled_rows_of_new_trees.py`: a promoted standby had a quarter of a commit's rows.

A standby kept the trees that were named or listed as being filled. A tree that is only spilled to is neither, until its commit.

`trees.rs` now follows all three things that keep a tree alive at the first site: definitions, the list of unnamed trees, and the notes of intents. A tree is freed
when it has none of them, so nothing is freed and then written again. That replaces the special cases for dropped tables and for trees with increments.

A wrong guess was to add spilled trees to those being filled. A temporary table that spills twice would then be written after it was freed.

Test: `takeovers::what_is_spilled_to_a_new_table_arrives_with_its_commit`, seen to fail, for a spill before the first copy and one after it.
