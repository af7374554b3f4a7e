# A cursor FOR UPDATE made a row's lock stronger, though it passed over the row

Area: snapshots. Kind: promise. Outcome: fixed.

Newly found, by `cluster/interleavings.rs`. A cursor passes over a row that its transaction has updated since it opened, but locked it
first. Others' foreign keys then waited for the row, and FOR KEY SHARE SKIP LOCKED left it out. It now looks before it locks.

Test: `together/locks-given-back.txt`.
