# A short query takes no snapshot

**Problem.** Every query but the lookup of one primary key began with a round trip to the coordinator. Small
first batches and reading the row behind each index entry added more. Round trips in a row, from the plans:

| Statement | Before | After |
|---|---|---|
| `browse`: an account's balance, by its number | 3 | 2, or 1 once the index's page is copied |
| `browse`: an account's id, by its number | 3 | 1, or 0 |
| `browse`: the last ten entries, joined to their transfers | 4 | 2 |
| sysbench: 100 rows by a range of keys | 3 or 4 | 1 |
| TPC-C: ten stock rows by `(w, i) IN (...) FOR UPDATE` | a scan of the warehouse | 1 |

**Options.**

- *Ask for the snapshot beside the first read.* Wrong: a commit can land after the read and below the snapshot.
- *On a doubt, take a snapshot and validate what was read.* It costs the round trips of starting again, and
  needs starting again as well for when that fails.
- *Refuse whenever a key has a writer.* TPC-C's warehouse rows nearly always have one, an open transaction. Asking
  it, as a read of the newest row does, costs what a snapshot's read pays too.
- **Read at the newest timestamp known, and start again if an owner has anything newer.** Chosen
  (`txn/src/transaction/guess.rs`). The query runs to its end before it shows a row. A plan whose guesses fail more
  than one time in eight mostly stops guessing.

It [no longer starts again](settling-a-guess.md).

A big transaction commits without touching its keys, which breaks the argument. A guess that meets an intent fails.
The simulator checks that no guess hides a commit that was known, and has three planted bugs, `guess-*`.

**Through an index in one trip.** Passing the operation from the index's owner to the row's would save one message
of four, and teach the cache the format of entries. Two other things save two of four, so it was not built: a scan
whose columns are all in the entry reads no row, and a page that has had four lookups for each node since its last
write is copied, while caches are under half full.

**A list of keys is locked first,** since a lock brings its row (`query/src/execute/lock_listed.rs`). Other
statements that write still take a snapshot, because they can't start again.

**Against PostgreSQL 15.** `benchmarks/oltp`, six nodes, 12 clients, 2 warehouses, 10 s a run, alternately. The
machine had over three runnable threads for each core, which charges dearly for every hop, so these decide little. A
quiet machine has not been measured.

| | tidepool | PostgreSQL | Ratio of medians | Goal |
|---|---|---|---|---|
| TPC-C, tpmC; the consistency check passes | 15,762, 16,685, 18,328 | 18,556, 21,793, 17,159 | 0.9 | 1 |
| sysbench `oltp_read_write`, a second | 528, 384, 733 | 1,817, 1,541, 1,734 | 0.3 | 1.2 |
