# An import that followed looked healthy while it missed a new partition

Area: moving. Kind: promise. Outcome: fixed.

`wrong/follow_looks_healthy_after_new_partition.py`.

**Cause.** The schema was compared only at a start and at the cutover.

**Fix.** It is also compared when a digest of the catalogs changes. New partitions are taken in, and other DDL is reported in place of the lag. [The design](../following-imports.md#new-partitions).

**Test.** In `cluster/import_differences.rs`: `new_partitions_are_followed_while_they_are_written`, `other_ddl_is_noticed_at_once_and_can_be_undone`.
