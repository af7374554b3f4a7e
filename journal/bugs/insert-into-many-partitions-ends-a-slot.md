# A small INSERT into many partitions ended a slot

Area: moving. Kind: loss. Outcome: fixed.

Found by the test of [recorded events](../recorded-events.md) (`feed/insert_into_many_partitions_ends_a_slot.py`). 30,000 nearly empty rows moved the position by 340 MB, past the slot's limit.

**Cause.** Tables' descriptions counted towards a block's size. Once they filled it, nearly every event had its own. They also counted as a spilled block's width in the stream.

**Fix.** A block is measured by its events, for both purposes. The same rows move the position by 0.7 MB. An increment whose row was locked after a spill also had a block and a description to itself; neighbours now share one.

Descriptions could refer to an earlier block. But a feed that starts during another database's transaction lacks its first blocks, so each block stays readable by itself.

**Test.** `descriptions_of_tables_take_no_positions` in `cluster/feed/bounds.rs`.

**Cost.** A block may unpack to 8 MB more. Each batch of a large transaction still has the descriptions, compressed.
