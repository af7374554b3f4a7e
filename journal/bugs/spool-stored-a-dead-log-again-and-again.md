# The spool stored a dead node's log with every batch, and counted a failed batch twice

Area: backups. Kind: promise. Outcome: fixed.

Found by a tester. After a death, a backlog took over three times its size in the spool. And 20 MiB of commits used up a budget of 30, if the scribe died while it moved them.

**Cause.** Former members' logs were read whole for each batch, and stored with what lay outside its span. Each commit of a batch added its bytes to the reel, whether or not the batch was completed.

**Fix.** A reader goes through such a log once, keeps only entries within its span, and remembers which timestamps lie where. A batch's bytes are counted in the commit that publishes it.

Test: `spool::a_backlog_with_a_dead_nodes_log_is_spooled_once_and_shipped_in_parts`. Cost: the pieces of a failed batch take room that is not counted, until their reel is dropped.
