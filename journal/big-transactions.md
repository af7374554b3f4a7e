# Big transactions write intents

**Problem.** `UPDATE accounts SET balance = balance * 1.0001` failed above 600,000 rows, after stopping
payments for 5 s. Its writes were in one node's memory, its locks pinned every page, and its commit was one
record. A bank needs that statement to be atomic, of any size, and in the way of no one but its rows' writers.

Only the chosen design was built. The others fell on paper.

| Option | Why not |
|---|---|
| Copy the table to new trees, as ALTER TABLE does | Everyone waits, also for a change to a tenth of the rows. |
| Spill to a file, lock ranges, and log many records at the commit | A range locks rows that were not touched. Locks pin pages, so ranges would need a table of their own on every node. Readers wait while millions of rows are installed, and recovery and backups must learn that a commit has parts. |
| Uncommitted versions in pages, with undo | It gives up "pages hold only committed data", on which moving a page without a log force rests. |
| **Intents that are themselves committed rows**, as in Percolator | Each row is written twice. |

The last needed no change to pages, the log, recovery or the stores, and two lines at the owners. The commit
point is one ordinary row, so snapshots already order it.

**What I did not foresee.**

- *Handing locks over.* A transaction can't commit some writes and go on. Rather than teach the node that,
  a companion takes the locks, and its commit is the hand-over. The deadlock detector then had to stop
  counting companions that are past their locks, or a slow install looked like waiting for oneself.
- *Foreign keys.* `INSERT ... SELECT FROM accounts` needs 30 million shared locks, which payments must be
  able to pass. Keeping them in intents would have made every writer carry them along. Closing the parent to
  deleters costs deleters one free table lock.
- *Marks come late.* A sweep writes a deletion's mark after the commit, so a snapshot in between took the new
  row for deleted. My first cure was to say "moved", which runs the statement again. The scripts, played with
  every row spilled, showed a waiter then updating the new row. Now the sweep signs its marks.
- *A long statement finds most rows changed,* by payments or by an earlier sweep, and asked about each one's
  marks in three round trips: 1,000 rows a second. It now asks for a whole batch at once.

**Testing.** With `tidepool.transaction_memory = 0` every row spills at once. The isolation scripts and the
comparison with PostgreSQL run that way too, and found both that bug and a lock taken by the wrong holder.

**Later: three ways to take a replacement for the old row.** A waiter without a snapshot could sit behind the locker, get
its intent, and take its snapshot only after a quick commit. Two big writers in a row shared one signature, so the second
one's marks passed for late ones. And REPEATABLE READ took any equal row for a swept one, once it had met any intent.
`scenarios/racing` has all three. One gap is left: between a snapshot that saw an intent and its lock, a *small* transaction
that writes the same bytes again is not told from the sweep. Closing it would take a mark for every swept row.

**Pages followed the batch.** Each page saw a hundred locks from one node and moved there, so that one thread ran the SQL and also
locked, installed, split and wrote every page: 30 s of its time against 3 on each other node. Locks that come by the hundred now
leave their pages where they are.
