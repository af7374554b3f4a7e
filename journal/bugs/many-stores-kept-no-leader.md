# A cluster of 180 stores kept no leader

Area: stores. Kind: stop. Outcome: fixed.

Every store was a learner of Raft, and talked to every other. On a slow network each leader lasted half a second, nodes were evicted in turn, and no load got through.
[The journal](../many-stores.md) has the causes and their fixes.

**Tests.** `many_stores_talk_to_few_others_and_heal_all_the_same` in the stores' tests, and the cluster test `a_cluster_grows_past_twelve_stores_and_loses_a_voter_and_its_power`.
