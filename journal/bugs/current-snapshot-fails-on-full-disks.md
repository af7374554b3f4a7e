# On full disks, `pg_current_snapshot()` fails, though reads are promised to go on

Area: snapshots. Kind: promise. Outcome: left.

Newly found, in a record of `scripts/audit-bank`: while the disks were full, the readers of an outbox got 53100 for a plain SELECT.
`tests/known-issues/snapshots/current_snapshot_fails_on_full_disks.py` shows it.

`CatalogSession::current_snapshot` sweeps the ids of transactions that have rolled back. The sweep commits, and its failure becomes the query's.

The audit's checker first let it pass, since it allowed 53100 for any request while the disks were full. It now allows it only for writes.
