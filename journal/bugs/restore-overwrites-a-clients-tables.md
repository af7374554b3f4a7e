# A restore overwrote the tables that a client had made meanwhile

Area: backups. Kind: loss. Outcome: fixed.

Found by reading. A restore looked whether its cluster was new only at its first start. Until the end the cluster shows no tables and takes writes, so an
application that reaches it, after an interrupted run above all, may set up its schema and commit. Its objects have the same ids as the backup's, which then replaced them without a word.

The restore now looks again just before it writes the catalog, and is refused if there is a definition that is not its own. The manual still says to keep clients away: one could act between that look and the last commit.

Test: `archives::a_restore_does_not_overwrite_the_tables_that_a_client_has_made_meanwhile`, seen to fail.
