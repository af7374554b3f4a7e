# Schema changes beside payments

## The problem

DDL had two strengths: it closed a table, or only its definition. Closing a partition closed its ancestors too, because a statement entered only
the table that it named. So with one report open, even COMMENT or a concurrent index on last year's partition stopped every insert. A concurrent build closed
the partition and then its parent, and payments entered them the other way round, so they deadlocked. [Two](bugs/online-ddl-stops-payments.md) [bugs](bugs/concurrent-index-deadlocks-payments.md) showed it.

## Partitions

- **Enter every partition at the start,** as PostgreSQL's generic plans do. Simple, but then DDL on an old partition holds up each INSERT.
- **One lock for "all partitions",** entered by scans that prune nothing. It would save entries, but two statements on different partitions would have to close the same lock.
- **Enter a partition when it is reached.** Chosen. The price is that a definition can change under a statement until then. A writer binds again on the spot,
  since COPY can't run again. A reader's plan can't be changed, so it enters at the start wherever constants decide, and otherwise checks that its trees are still there.

DETACH and DROP of a partition lock less than in PostgreSQL, which takes the whole parent. With no wait at all, a snapshot that had read one partition could then miss another. So they
outwait the parent's users first.

## Concurrent builds

The old build closed the table for 25 ms at a time, and doubled that until it had outlasted the longest transaction, with everyone else queued behind it.

- **A generation in the definition,** with a writers' lock for each, needs nothing new of the engine. But a cached plan enters its locks before it notices that it is stale, and would wait at the old one.
- **Outwaiting** is one more message, and keeps no one out. Chosen.

A wrong guess: that PostgreSQL's two states would do. Its entries are checked against the heap, and ours are not. Once writers with and without the index overlap,
one can delete a row whose entry the other has made. So there is a delete-only state, as in F1.

A second wrong guess, which the race test found: that a reader may check, on reaching a partition, that its index is still *ready*. A concurrent drop hides the index without waiting, so
readers got 40001. The drop now outwaits the parents too, and the reader asks only whether the tree is still kept up.

A snapshot from before a build used to get 40001 on the whole table, also for an INSERT. PostgreSQL's way is to have the build wait for all older snapshots, which needs a lock that every such transaction
enters. Instead the transaction's own catalog marks the index as too new, and its statements bind again without it.

## Waiters behind a closer

A payment that queues behind waiting DDL, while holding a row that the DDL's blocker wants, was the victim of a deadlock. PostgreSQL reorders the queue. To reopen the lock for a moment
would admit every waiter, and those make new cycles. So the closer admits just that one, and asks all shards again.

## Left

A primary key is the order of the table's tree, so ADD PRIMARY KEY USING INDEX and dropping a key still rewrite. To be instant, a secondary index would have to pass for the primary key in every catalog.
A new enum label closes the tables that have its type, since a statement under way could not decode it.

A plain ADD FOREIGN KEY brings all the rows to one thread, where repeated keys are dropped before they are decoded. With 2.1 million postings it held payments for 0.84 s,
and PostgreSQL 18 for 0.36 s. The gap grows with the table until the pages' owners drop the repeats.
