# On full disks, LISTEN failed, though reads are promised to go on

Area: stores. Kind: promise. Outcome: fixed.

Found by `scripts/audit-bank` with 24 nodes: while the disks were full, nine listeners got 53100. A node's first LISTEN on a channel
commits a row to the list of listeners, and the stores had no room for it.

**Fix.** The node now *owes* that row, holds a lock that says so, and writes it once there is room. A notifier that reads the list looks at that lock first. While it is held,
NOTIFY gets 53100 if the disks are still full, and otherwise waits for the row. If the node loses the lock, those listeners are disconnected. Reading the list costs one
more round trip, and the row is now a commit of its own.

**A wrong guess.** Letting the row use the stores' reserve would have let any role spend it.

**Test.** `a_listener_that_came_while_the_disks_were_full_misses_nothing` in `cluster/full_disks.rs`.

Some sixty other statements, logins, `pg_dump`, `tidepool check` and `tidepool backup` were then tried on full disks. These still get 53100, since
they write: ANALYZE, `pg_current_xact_id()`, row locks beyond `tidepool.transaction_memory`, TRUNCATE of a temporary table, and a DROP that frees no tree.
