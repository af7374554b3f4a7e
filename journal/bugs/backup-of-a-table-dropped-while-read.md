# A complete backup restored a table empty

Area: backups. Kind: loss. Outcome: fixed.

`backups/backup_of_a_table_dropped_while_read.py`. The backup stopped reading a tree that had been dropped, and could then call itself restorable
from a segment before the drop, where the catalog still names the tree.

It now takes a snapshot after its last read, and the base is complete only once the log has passed that.

Test: `archives::a_table_that_is_dropped_before_it_is_read_is_not_restored_empty`, seen to fail. It needs the table to be out of the cache, since a cached page is still read
after the drop.

A first fix took the snapshot only when a read reported the drop. But after a recovery, a dropped tree's page can lack a commit and report nothing. Hence
one snapshot after all reads. `archives::a_table_that_is_dropped_just_after_it_is_read_is_not_restored` checks that rule, and fails on `01ec486`, which went by the
pieces' own snapshots. It does not stage the recovery.
