# An import that follows applies whole rows by key

**Problem.** Move a live database in with seconds of downtime, although the importer, the source and the target
may each die at any time. Only the last option of each pair was built.

| Question | Option | What decided |
|---|---|---|
| Reading the log | Peeking at the slot with SQL | Each call decodes again from where the slot stands, so it falls behind just when there is most to do |
| | **The replication protocol** | It streams. The driver lacks it, so `walsender.rs` is a small client of our own |
| A copy that is interrupted | Record the snapshot of each piece, and skip the changes that it saw | A row that changes its key moves between pieces, and every change needs a lookup |
| | **Delete the key, insert the whole row** | It does not matter what the target had, so pieces, batches and retries need no order among them |

Tables without a key can't be treated so, and get one snapshot and one transaction.

Batches have since become atomic ([why](bugs/import-deadlocks-with-itself.md)).

**What the test found.** `TRUNCATE` is not transactional for an older snapshot, which sees the table empty. The
comparison of checksums then failed although the copy was right. Such a table is now left out of that comparison,
with a warning.

## New partitions

| Question | Option | What decided |
|---|---|---|
| Noticing DDL | An event trigger at the source | It needs a superuser's code in every DDL there, and outlives an import that is abandoned |
| | A dump every few seconds | It locks every table, and can deadlock with the application's TRUNCATE |
| | **A digest of the catalogs' row versions, and a dump when that changes** | It locks nothing |
| After other DDL | Exit | The slot would fill the source's disk overnight |
| | **Go on applying, and say that there can be no cutover** | The DDL can still be undone |
| Telling a new partition from other DDL | Classify the entries that two dumps differ in | The first dump would have to be stored, and entries traced to their tables |
| | **Dump without the new partitions, and compare fingerprints** | `pg_dump` knows what belongs to a table |

Only the last of each was built. **A wrong guess:** that a dump without a table is the dump from before it existed. Its entries come in another order,
and `SET default_table_access_method` moves between them. So the fingerprint, and the record of what is omitted or built, now go by the objects' sorted SQL.

## Applying in parallel

| Option | What decided |
|---|---|
| Lanes that each commit with a position of their own | The target would no longer be the source at one position, which long values and unique indexes rely on |
| **Lanes that prepare, and one commit that decides** | A batch stays atomic. If two lanes meet on a unique value, all roll back, and one connection applies it |

Only the last was built. With it came two savings: the next batch is read while one is applied, and a key that the source has inserted is not deleted first.

`benchmarks/import`, one run each of 15 s, with the source, the import, two nodes and three stores on four cores of a busy machine. The time includes the import's start.

| pgbench transactions a second | Source | Import |
|---|---|---|
| Before | 8,025 | 11,678 |
| The two savings (`--jobs 1`) | 8,068 | 14,294 |
| And eight lanes | 7,045 | 14,039 |

So the savings gain about a fifth, though the server differs between the builds too. The lanes gained nothing there, where no core was free. What they gain on a large machine has not been measured.
