# Early timestamps stayed away for minutes after a burst of lost ranks

Area: stalls. Kind: promise. Outcome: fixed.

A tester found it on 24 nodes, where they took 70 s to come back. In our own run a third of the nodes kept none for all of 85 s, which cost their transfers about 12 ms each.

**Cause.** Two throttles held each other shut. A lost rank costs its shard 16 of credit, and each commit that could ask earns one. After 256 commits without an early timestamp, the other throttle lets only one in 16 ask,
and it was consulted first. So a shard in debt earned a sixteenth as fast, which the usual 0.4% of lost ranks used up. Our first guess, that the credit needs a floor, was wrong: the debt was small.

**Fix** (`stamping.rs`). Every ranked commit earns its credit. If 5% of the transactions in flight lose their ranks, that is paid for before they have all been replaced. It costs nothing.

Test: the scenario `early_timestamps_return_once_the_lost_ranks_are_paid_for`.
