# Full disks refused to roll back a large prepared transaction

Area: backups. Kind: stop. Outcome: fixed.

The review of `69d893fa` found it, with `copies/full_disks_refuse_to_roll_back_a_prepared_transaction.py`. Its table could then not be dropped to make room.

**Cause.** The deletions of its record's pieces counted as a bulk write.

**Fix.** Only the other writes count.

**Test.** `full_disks::a_prepared_transaction_with_a_large_record_can_be_rolled_back`.

**Cost.** 2 KB of the stores' reserve for each MB of the record.
