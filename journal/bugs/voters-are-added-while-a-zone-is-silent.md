# Stores were made voters just as they had to heal a lost zone

Area: stores. Kind: stop. Outcome: fixed.

With 3 TB on 204 stores, a zone was silent for 25 s, and the cluster was closed for 46. After 3 s two stores of one core each were made voters, and could no longer serve their slices. The voters changed 13 times.

**Cause.** The planner filled up to five voters, though five in two zones survive the loss of neither.

**Fix.** While a zone has no working store, three of the voters go on, unless five would survive a further zone. Clusters of up to six stores did so already.
The run was not repeated, so how much of that closure this ends is not known. A single dead voter is still replaced by the lowest store of its zone, whatever its size.

**Test.** The store's `healing::no_store_is_made_a_voter_while_a_zone_is_lost`.
