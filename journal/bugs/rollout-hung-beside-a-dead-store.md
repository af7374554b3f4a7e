# A rollout hung without a word when a second store failed

Area: operations. Kind: stop. Outcome: left.

A tester silenced one store of six while a rollout restarted another. The cluster stopped, and the command neither ended nor spoke.

**Cause.** A store that restarts must hear both other holders, unless they had written it off before one of them went. The command waited for it without a limit.

**What was mended.** The command says every five seconds what the store waits for. If the cluster stays down for a minute it gives up, with the step that ends the wait.

**What is left.** The cluster still stops. Keeping the store away until it is written off would only move the gap: a death during that write-off stops it just the same.
To close it, a store would have to trust its own disk across an orderly restart. That is one more rule for the stores' returns, and it was not added.

Test: `rollout_among_six_stores_stops_at_one_failure.py`, which is expected to fail.
