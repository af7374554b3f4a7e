# One commit of many increments exhausted each capturing node in turn

Area: moving. Kind: stop. Outcome: fixed.

Found by the test of [recorded events](../recorded-events.md) (`feed/increments_of_narrow_rows_exhaust_every_node.py`). 100,000 increments of rows of 3.9 kB took a node past one and a half times its memory.

**Cause.** The capture gave all of a commit's increments their rows before it stored any, and looked at its bounds only between commits.

**Fix.** It keeps about 16 MB each of rows and of updates, and sends chunks ahead within a commit. The stream needs a transaction's width first, so a larger commit is gone through twice.

That was not enough for rows that don't compress: the next step read all of the capture's own commits back from the logs, and a node of 512 MiB reached 676. Readers of the logs now drop those as they arrive, and it reaches 473.
The logs themselves still hold them until the capture has passed the commit: at most 4 kB for each increment, spread over the nodes.

**Test.** `a_commit_of_many_increments_is_captured_in_little_memory` in `cluster/feed/bounds.rs`, and `records_are_left_out_whole_and_by_their_first_write` in `node/src/wal/mod.rs`.

**Cost.** The rows of such a commit are read at least twice. The feed, backups and standbys decode log entries of over 128 kB twice.
