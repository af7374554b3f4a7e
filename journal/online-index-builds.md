# An online index build locks entries, not rows

**Problem.** CREATE INDEX must not stop the other nodes' transfers, and the backfill must not write
an entry that a concurrent writer has just made wrong.

**Locking each batch of rows** is the usual way. But a shared lock conflicts with increments, so the
build would wait for hot rows, stall them, and deadlock with transfers that lock in another order.
Not tried. **Chosen:** lock the entries' keys, and read the rows a second time. A writer that changes
an entry claims its key anyway. `crates/sql/ddl/README.md` has the argument.

**A hole found on paper.** Two old rows may share a key of a unique index that is not ready. If the
build has entered one, and a writer then changes the other, the writer deletes the first row's entry,
and the build never sees a duplicate. A second, verifying pass does not close this, since the loss can
pass from row to row behind it. So writers delete a unique entry only if it points to their own row.

**The price.** For 1.2 million random keys on four nodes of a crowded machine, the online build took
27 s and the build behind a closed table lock 11 s (PostgreSQL 15: about 4 s), both before the engine could
claim gaps. The online build visits the index in the table's order, a thousand rows at a time, while
the other sorts 32 MiB first. A plain CREATE INDEX of a big table still takes the online way, since
stopping a bank's table is worse than a slow build. In a transaction block it takes the other.

**Sorted stretches.** That price was too high: 72 s for 5 million rows under load. The second reading
was what tied the build to the table's order, and it is seldom needed. A lock already says when its key
was last written, and a deletion counts even where there was no row. So the build now sorts 32 MiB of
entries from one snapshot, locks them 2,048 at a time without waiting, and reads again only the rows of
keys that are locked or newer. It can't claim whole gaps, as the other build does, since a gap does not
tell of deletions.

**One idle transaction stopped the table.** The first and last steps close the table lock, and while they
wait for those inside no one else can enter. PostgreSQL's CONCURRENTLY waits without blocking. To do
the same, old and new definitions would have to run side by side, with a state in which writers only
delete entries. Not built. Instead a step gives up after 25 ms and tries again after 200, with twice
the patience every second time, four times every fourth, and so on. A fixed patience would never get
past transactions that always overlap, and one that only doubled would soon stop the table for half
the time. This was reasoned, not measured.

**Gaps after all.** A gap does tell of deletions: it is granted only where the page has no trace of any key, and a deletion
leaves one for as long as the build's snapshot lives. But only the first stretch finds the index empty. So a stretch is now up to
2 GiB of entries, sorted through a temporary file, which became reasonable once a snapshot outlived other nodes' deaths. A batch
claims that its keys were not written since the snapshot, and takes locks only if that is refused. The building node's time for
2 million entries went from 11.1 s to 3.0 on a busy machine.
