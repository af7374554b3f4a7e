# A death just after a large UPDATE kept every table waiting

Area: stalls. Kind: stop. Outcome: fixed.

An UPDATE of 1.5 million rows with two indexes ended, and its node was killed. A client of an unrelated row then waited for over 2 s, because no one opened until every logged write had been installed.

**Fix.** A recovery only sorts those writes, and each leaf takes its own when it is next loaded ([the design](../lazy-replay.md)). On four busy cores the same story closed the cluster for 0.27 s.

A restart with a logged write to a page that all stores have lost opens now too. What is left of that is among the known issues.

**Test.** `other_tables_are_served_while_the_lost_pages_cannot_be_read` among the node's scenarios. With `lazy_replay` off, the cluster never opens there.
