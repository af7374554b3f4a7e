# A backup that fell behind on 204 stores never caught up

Area: backups. Kind: stop. Outcome: fixed.

With 3 TB on 24 nodes of four threads, `backup --follow` stored one busy segment, and then none for five minutes. Nor did the spool fill, so the logs were not trimmed, and grew to their limit.

Each log that was shelved, or was a dead node's, got a quorum client of its own, with two links to every store. That is up to 39,000 handshakes on one thread. The other links fell silent meanwhile, so each try failed.
The backup's pace also asked every store for its status four times a second.

A shelved log's reader now calls only that log's stores, and former members' logs share one client. The pace asks a few stores for the members.

With that mended, the next run showed a second cause. A node hung up 2 s after it had sent an answer, whether or not that had arrived. The excerpts of 96 logs shared the backup's one link, so some took longer,
and each try began anew with more to read. A node now waits until the asker hangs up or falls silent, and 24 logs are read at a time. [A third cause](tools-ask-stores-that-do-not-vote.md) then stopped the last run.

**Test.** `a_reader_of_one_log_calls_only_its_stores`, in `app/server/src/store_links.rs`.
