# On full disks, `pg_current_snapshot()` failed, though reads are promised to go on

Area: snapshots. Kind: promise. Outcome: fixed.

Newly found, in a record of `scripts/audit-bank`: while the disks were full, the readers of an outbox got 53100 for a plain SELECT. The
audit's checker first let it pass, since it allowed 53100 for any request while the disks were full. It now allows it only for writes.

The function sweeps the ids of transactions that have rolled back. The sweep commits, and its failure became the query's. A sweep that finds
no room now strikes off nothing, so those ids count as running until there is room.

Test: `catalog/tests/sequences.rs::ended_transactions_can_be_listed_while_the_disks_are_full`.
