# Undoing one mistake

**The problem.** After a wrong UPDATE of a small table, the only way back was a restore of everything: hours at 3 TB, into a cluster as large as the first.

**Options.**

- *Read the past in the cluster.* An hour of old versions of 30 million accounts is about 110 GB, so it was left out.
- *Restore a part of the catalog too.* A table needs its types, functions, roles and parents, and what those need. With every definition and empty other tables, none of that has to be worked out.
  The cost is that the new cluster looks whole, so the manual warns of it.
- *Read all files, and write few.* That needs no change of format, but its time grows with the other tables.
- *A file of its own that lists each tree's files.* It would be one more file to lose, to check and to prune.

**The choice.** The list follows the manifest in the manifest's file. An earlier release ignores it, and its own manifests read as having an empty one, which stands for all files.
The log since the base is still read whole, so the time grows with a day's commits, but not with the history. It has not been timed on a large backup. A test deletes the other tables' files instead.

Prepared transactions are left out, since their increments would meet missing rows. Their intents in the restored tables are then taken for a failed writer's.

**A delayed standby** holds a segment back until its end is old enough. A crossing of a gap is held back too, or a new folder would bring the mistake at once.
The first copy is of the present, as a PostgreSQL standby's is. A paired site must be current to take over, so it refuses a delay.
