# A commit is one record in one log

**Problem.** A transfer writes three or four rows, whose pages are owned by as many nodes. It must be atomic
whichever of them dies, and its client may wait 20 ms in all.

| Option | Syncs in a row | Verdict |
|---|---|---|
| Bring every page to the client's node, and log there, as Oracle RAC does | 1 | Atomic for free, but hot pages go back and forth. Kept as `--placement pages`. |
| Each owner logs its part, with two-phase commit, as in a sharded database | 2 | A record for each owner, and rows that stay locked while a dead coordinator's outcome is in doubt. |
| One log for the whole cluster, as in FoundationDB or Calvin | 1 | Every byte passes one sequencing point, and that log's trouble is everyone's. |
| **The client's node logs all the writes, wherever the pages are** | 1 | Chosen. |

Two-phase commit is needed where each participant is the only one who can make its part durable. Here the
disks are shared, and an owner is only a cache. So it has nothing to promise but a lock, and the record in the
committing node's log is the decision. The record names rows by tree and key, never by page, so it holds
through splits and moves.

```text
lock the rows at their owners -> take a timestamp -> append, 2 stores of 3 sync -> answer the client
                                                                                 -> install, which unlocks
```

A log has one writer, so it needs a quorum and a fence, but no consensus. When its writer is evicted, a survivor
seals it, which settles each record once and for all. That is BookKeeper's protocol.

**What it costs.**

- A page's changes are spread over all the logs, so when a node dies all of them are replayed, not only its own
  ([replaying less](replaying-less.md)). Each node keeps its untrimmed log in memory for that.
- No log can be trimmed before every node has saved the pages that it touched. One slow node holds all logs
  back, so there must be back-pressure (`compute/node/src/coordinator/rounds.rs`).
- A row stays locked from the claim to the install: two hops and a sync. That is why hot rows need
  [escrow](escrow.md).
- Each thread has its own log, so a store gets many small appends. It syncs them together
  ([what a sync waits for](store-syncs.md)).

This was decided on paper. Only the first and the last option were built.
