# A large commit on a slow link passed for silent stores

Area: stalls. Kind: promise. Outcome: fixed.

Found by a load on 24 slow machines. Nodes reported that the stores did not answer, and three were evicted. A COPY FROM could also get its node demoted.

**Cause.** A call was given time for 8 MB/s, whatever the network did. And only results counted as filling a node's link.

**Fix.** A store is not missed while TCP moves bulk on its link. Large frames and the input of COPY count too ([the runs](../loads-on-slow-links.md)).

**Test.** `a_commit_that_takes_seconds_to_reach_the_stores_evicts_no_one`. The demotion needs a shaped link, and has no test.

**Cost.** A system call for each frame of over 128 KiB. A node that really is slow is not demoted while bulk queues on its links.
