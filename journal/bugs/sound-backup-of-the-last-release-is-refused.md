# A sound backup of the last release was refused as incomplete

Area: backups. Kind: promise. Outcome: fixed.

`sound_backup_of_the_last_release_is_refused.py`, from a test of the fixes to backups. If a transaction with CREATE TABLE or TRUNCATE was prepared
while `69d893fa` took a backup, `restore` said that it lacked rows. No release had the bug.

**Cause.** The new check of a base wanted a piece of every tree that a prepared transaction names. The last release read only those that had rows.

**Fix.** A piece is wanted only if the tree can have rows: the transaction's record takes it off the list of garbage, as after a private load, or a note says that it was spilled to.

Test: `a_base_that_lacks_any_part_of_a_named_tree_is_refused`. Its record now has a load's write, without which its tree was just such an empty one. Cost: none.
