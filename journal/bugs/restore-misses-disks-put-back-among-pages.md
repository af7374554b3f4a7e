# A restore missed that its disks were put back while it wrote pages

Area: backups. Kind: loss. Outcome: fixed.

The disks were copied after one turn of a restore, and put back before the next. The pages written in between were gone, yet the next turn said that they were stored.

**Cause.** A turn's basis proves only that the cluster has the earlier turns.

**Fix.** After each file's pages the writer takes a turn of its own, and then reads a page over the same links. If two stores have been linked anew since the first write, it writes the file again.
That read also shows the stores what this writer has witnessed, so they usually stop as on any two old disks, and the restore fails.
A later return of the disks loses that turn, which the next one needs (`backup/src/pages.rs`).

**Cost.** One more small commit, and one read, for each 8 MiB of rows.

**Test.** `other_clusters.rs`.
