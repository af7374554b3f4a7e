# Writers record the feed's events

**The problem.** The feed worked a transaction's events out from its net writes. So it had to guess their order, their kinds, which row became which, and which definitions had held.
The review of `69d893fa` showed 17 bugs in the feed, most of them exceptions to a guess. Five patches for the losses brought five more.

**The choice.** Only the writer knows what it did, so it says so: see [the design](../crates/sql/feed/README.md#events). Consumers get what PostgreSQL sends.
`cluster/feed/generated.rs` compares the two, event by event.

| Where the events go | |
|---|---|
| Rows of a reserved tree, as the notes were | They don't spill, and a worker can't write them. That was the limit of 8 MB. |
| Rows of an unnamed tree | The first plan. They would spill and be undone for free. But each would be claimed, installed, checkpointed and deleted again, though only its log record is ever read. A tree for each commit is too many, since the stores remember every dropped one. |
| **Writes that are only logged** | Chosen. The node passes them over in two places, and nothing is left to clean up. They take steps, so savepoints, spills and workers treat them as writes. |

| Who describes a table | |
|---|---|
| The capture, from its copy of the catalog | It sees a transaction's DDL only at the commit, and can't know what another's DDL had changed by the time of an event. |
| **The writer, once in each block** | Chosen. It costs some hundred bytes of log for each table of a commit. A description by reference would save that, but needs a store with a lifetime of its own. |

| Increments of wide rows | |
|---|---|
| Have the capture store as it goes | The first guess, and not enough. Its own commits lie behind the backlog in the logs, which are in memory and are trimmed only from the front. 20 bytes of backlog become a megabyte. |
| Store a hot row once in each chunk, and then its edits | It helps for one row, and not for many. |
| No increments in followed tables | A slot would then end the product's main idea. |
| **A guard on the row's width** | Chosen. The owner refuses an increment of a row of over 4 kB, as it refuses an overdraft. The statement then locks the row and logs it, so a full log slows that writer. |

An increment's event can't spill, since its row is known only at the commit. Locking those rows at the first spill would have been simpler, but would hold a hot account for the whole of a batch.
So the stream has each such event between two stretches of the spilled ones.

**What is left of the guessing.** An upgrade leaves commits without events: the last tenth of a second before the stop, and prepared transactions. To drop them would be a loss, and to end the slots would
break the way back. So `capture/unrecorded/` keeps the old derivation for just those, and can go when formats 10 and 11 do. `cluster/feed/upgrade.rs` tests it on stores of `69d893fa`.

**The cost.**
- With no slot: one shared table lock for each writing transaction, which takes no message, and one read for each thread and schema version.
- With one: each followed row is logged twice, so a transaction spills sooner. The capture reads only incremented rows, where it read all. Workers are used as without a slot. Throughput was not measured.
- A new slot waits for every open writer of its database, as in PostgreSQL.
- Rows that are written before their table is published, in the same transaction or in another that is still open, are no longer sent. Nor does PostgreSQL send them.
