# Pages hold only committed data

**Problem.** In a shared cache, a page that one node has changed is soon wanted by another. With clients
spread blindly over 24 nodes, 23 writes in 24 find their page elsewhere. If a page can hold changes that are
not yet in a log, its sender must sync its log before it lets go, or a crash leaves a page that no log explains.
A sync of 1 ms then caps a page at 1,000 handovers a second, and the hottest row needs 3,000 updates.

Mohan and Narang (VLDB 1991) list the choices for such pages. This was decided on paper, before any code.

| Option | Before a handover | Recovery | Verdict |
|---|---|---|---|
| Write the page to disk | a page write | one log | Far too slow. |
| Sync the log, then send the page, as Oracle RAC does | a log sync | merged logs, then undo | The cap above. |
| Send at once, and track which logs each page depends on | nothing | merged logs, then undo | A commit waits for other nodes' logs, and one node's crash undoes others' work. |
| **Keep a transaction's writes out of the pages until it is durable** | nothing | merged logs, no undo | Chosen. |

A transaction collects its writes in its own node's memory. The owner of each page holds only a lock. Once
the commit is durable, the writes are *installed*, each with its timestamp. In the textbook's words the policy
is no-steal and no-force, as in Hekaton, Silo and FoundationDB.

**What follows from it.**

- There is no undo log, and rolling back is releasing locks. A dead node's open transactions leave nothing.
- Any page may be written, sent or copied at any moment. An install is idempotent by its timestamp, so
  recovery is the ordinary install, repeated.
- Locks are not in the stored pages. They are lost in a failure, so an eviction aborts every open transaction
  on every node, with 40001. RAC keeps the survivors' transactions. We took the simpler recovery, since a
  transfer is short and is run again unseen.
- A transaction must fit in memory, which was first a limit of 64 MiB. Larger work needs a way of its own
  ([bulk loads](bulk-loads.md)).
- A statement must merge its transaction's own writes into what it reads, so a scan over them can't be
  pushed down to the pages' owners.
- The commit is acknowledged before its installs arrive. A reader that meets a lock must find out whether it
  hides a commit.

**What the measurements said later.** With this and [escrow](escrow.md), even the mode in which every page
travels did 83,000 transfers a second on 24 nodes, at 2.7 handovers each ([the three modes](placement-modes.md)).
With locks held through the sync it did 1,100. So cheap handovers were needed, but were not enough.
