# Transaction ids are only for those who ask

An outbox reads `WHERE id < pg_snapshot_xmin(pg_current_snapshot())`, and trusts that no row with a lower
id will ever appear. That needs ids in one order across nodes, and a list of those that are running. The
engine has neither: it orders commits by timestamps, and no one knows all open transactions.

**Rejected: the coordinator keeps the list.** Every transaction would pay for what few applications use,
and the list would have to survive the coordinator.

**Rejected: ids made from timestamps.** They are in order, but nothing says when all below some id have
ended, short of asking every node.

**Chosen: rows in a tree.** A transaction that asks draws from an ordered sequence, locks its id's *mark*,
and writes the mark in its own commit. A snapshot is then a plain read of the marks above a *floor*, and
agrees with the statement's other reads by construction. Locks and recovery already tell a running
transaction from a dead one. [transaction_ids.rs](../crates/sql/catalog/src/transaction_ids.rs) has the rest.

The price is two round trips and a write for each transaction that asks, and that `pg_locks` shows
the engine's numbers instead.

## Outcomes

A client whose commit's answer was lost asks `pg_xact_status`. Marks can't tell it, since sweeps delete them within a few hundred ids.

| Option | Verdict |
|---|---|
| Keep every mark | A row for each such commit, for a long time |
| A bitmap for each range of ids, as in PostgreSQL | Sweeps would write it for commits too |
| **Note only the ids that rolled back, in runs** | Built. Sweeps find those anyway, and a gap in the sequence is one row |

An id with no mark is settled on the spot, by taking its mark's lock. The floor's lock is taken first, or a sweep's own lock would pass for a running transaction.
Earlier releases wrote the same mark for a rollback as for a commit, so the floor now also says from which id on outcomes are known.

## Exported snapshots

`pg_export_snapshot()` returns the timestamp, and the importer reads at it. Only the exporter pins it.
Pinning it for the importer too would need a handshake with the rounds that compute the horizon. A page
that no longer has a version says so, and `pg_dump -j` keeps its exporter open, so there is none.
