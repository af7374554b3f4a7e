# FOR KEY SHARE returned a row that was older than its snapshot

Area: snapshots. Kind: wrong. Outcome: fixed.

An independent test of clients found it, with `key_share_reads_before_its_snapshot.py`. Under REPEATABLE READ and SERIALIZABLE, 9% of such reads saw half of a transfer.
A foreign key's check had the same mistake: it gave 23503 for a parent that its snapshot then showed. `69d893fa` has the same code.

**Cause.** Above READ COMMITTED, a lock by the primary key stood in for the read. But a key share passes a writer that is not yet being logged, and that one
may have a timestamp below the snapshot already. A SERIALIZABLE writer is in that state for as long as it checks its reads.

**Fix.** FOR KEY SHARE shows what a read at the snapshot finds, unless the lock has brought a newer row (`keep_to_snapshot`), and a key share that finds no row asks the snapshot (`View::lock`).
Making the lock wait for such writers was the other way. But a read also keeps a later claim from using an early timestamp, and a lock would have had to learn that too.

A first fix mended only the lookup by a primary key, on the wrong guess that any scan has read its rows. A scan of an index may read only the entries, also under READ COMMITTED.
`key_share_by_an_index_reads_before_its_snapshot.py` showed that.

**Test.** `kept_locks::a_key_share_finds_all_commits_of_its_snapshot` in the cluster tests.

**Cost.** One more round trip for each row of a FOR KEY SHARE that has a snapshot, and above READ COMMITTED for a missing parent.
