# A generated column or a partition key of an earlier release kept its old answer

Area: statements. Kind: wrong. Outcome: fixed.

A sibling of [the old indexes](old-index-no-longer-matches.md), shown by `statements/old_rows_keep_old_answers.py`. Under COLLATE "C", `01ec486` took `'Müller' ~ '^\w+$'` for
true, and now it is false, as in PostgreSQL. After an upgrade a stored generated column still said true, and the row was still in the partition for true.

**Fix.** A table's definition says whose answers it holds, in a field at its end that reads as "old" in every earlier release's. So it also covers clusters that went through `0f2cabe1`,
and travels with backups. The first connection has each such table mended (`ddl/src/old_answers.rs`), with all its partitions, in one transaction that also changes the mark. That rebuilds
the doubtful indexes too. It runs in a session of its own: under the client's `search_path`, any role could have had its functions run as a table's owner.

We meant to delete `bind/doubtful.rs`, and could not. A standby can't be migrated, and new answers can break a unique key or have no partition. Those need a safe state, which is a refusal.
A failure of that kind is stored, since otherwise every login would scan and lock the table again.

A function's body is judged by its words. So one that only looks affected has its column computed again as well, which changes nothing if it is really immutable.

Tests: four in `last_release.rs`, from a restore, through crashes, and on a standby. Binding a scan costs a look at a mark for the table and each of its partitions.
