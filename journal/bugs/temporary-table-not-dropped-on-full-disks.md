# On full disks, a temporary table could not be dropped

Area: stores. Kind: promise. Outcome: fixed.

Newly found, as a sibling of [LISTEN](listen-fails-on-full-disks.md). DROP TABLE and DISCARD ALL got 53100. Their commit listed the table's trees as garbage, and
only a commit that has closed a table lock may use the reserve. Those trees are listed all along, so the commit now writes nothing.

Test: `a_temporary_table_can_be_dropped` in `cluster/full_disks.rs`.
