# Seconds without a network broke the archive

Area: backups. Kind: stop. Outcome: fixed.

Found by the test of recorded requests (`network_blip_breaks_the_archive.py`). All nodes lost their leases and joined again. The backup started a new folder, and the standby stood still.

**Cause.** A hold ended with its shard's incarnation, and no peer was left to inherit it from.

**Fix.** A shard passes its holds to its next incarnation. Other nodes may have served in between, so the backup then [proves by the logs' indexes](../shelved-logs.md#when-all-holders-are-evicted) that nothing was trimmed.
If the first to join again was no witness, it waits up to 20 s for one. If it has itself restarted since its last segment, it can't, and starts a new folder.

**Test.** `gaps::all_nodes_can_be_evicted_at_once_and_join_again`, `gaps::the_first_node_to_join_again_need_not_have_been_the_last_to_be_evicted`, and that of `server/src/bookmarks.rs`.

**Cost.** None.
