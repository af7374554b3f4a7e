# After one queue at a hot row, payments stayed at a tenth of their rate for as long as any DDL ran

Area: hangs. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa` (`stalls/unrelated_ddl_keeps_a_convoy_alive.py`). It had been known as a collapse after a pause of nodes, which was only the trigger.

**Cause.** There were two.
1. A transaction that had used definitions ahead of a lock ran again whenever the schema's version had risen. Any table lock raised that, in any database.
2. After a long wait the second run kept its place, and took an ordinary lock for each increment, even on rows where it had kept nothing. So a hot row passed one
   transaction for each sync. Those behind waited until the next DDL, and did the same.

**Fix.** A commit of DDL tells every shard which topics it changes, and only those run again who may have asked about one. A second run speculates, and its increments
stay increments. [The design](../ddl-beside-queues.md) has the options.

**Siblings.** Open transactions that end with a COMMIT of their own collapsed in the same way. With 180 clients and a COMMENT on the hot table ten times a second, they fell from about 800 to 110 a second
after one hold, and stayed there. Now the rate returns.

**Test.** `cluster/ddl_beside_queues.rs`. [The simulator and the audit](../rates-after-faults.md) demand that the rate returns.

**Cost.** The announcement of DDL has some bytes for each topic. A commit with reservations and a premise about the schema copies the keys of those rows.
