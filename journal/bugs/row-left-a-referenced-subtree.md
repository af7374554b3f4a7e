# A row moved out of a partitioned table that a foreign key refers to, and left orphans

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `row_leaves_a_referenced_subtree.py`, with UPDATE and MERGE, even under RESTRICT.

**Cause.** A move between partitions counted as an update for every key that refers to an ancestor of the old partition, also for one that the
row had left. The referenced columns were the same, so nothing was checked. It counted as one too if a trigger skipped the insert, and the row was gone.

**Fix.** Such a move gets PostgreSQL's 0A000. To count it as a deletion would let an UPDATE delete children by ON DELETE CASCADE. A move within the
referenced table still works. A move whose insert is skipped is a deletion.

Tests: `alone/move-out-of-a-parent.txt`, `unlike/half-a-move.txt`.
