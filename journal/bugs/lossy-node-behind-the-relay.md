# A node that lost packets was not demoted while it used the relay

Area: hangs. Kind: promise. Outcome: fixed.

At 100,000 transfers a second on 24 nodes of one machine, one that lost 5% of its packets kept everyone's p99 high for many seconds. No release has it.

**Cause.** Losses were counted only on direct links between nodes. Beside the relay those carry 15 heartbeats a second, on which a loss of 5% reads as about 1.3%. Demotion takes 2.5%.

**Fix.** The link to the relay counts too: against the node that runs it, and against the sender if its links for logs lose as much.

**Test.** `losses_on_the_way_to_the_relay_are_laid_at_the_right_end`, and `benchmarks/run lossy-node` at full load.
