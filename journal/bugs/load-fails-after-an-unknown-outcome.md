# The benchmark's load gave up with 23505 after an unknown outcome

Area: operations. Kind: stop. Outcome: fixed.

Found on 24 machines, when three nodes were evicted during the load. `benchmarks/breakdown` then measured a bank that lacked 5 million accounts.

**Cause.** `tidepool workload load` repeated a COPY that had committed, and took the collision for a failure.

**Fix.** After an unknown outcome, a collision is a success if all the COPY's accounts are there. `breakdown` stops after a failed load.

**Test.** `payday::a_load_outlives_an_unknown_outcome_but_not_accounts_that_were_there`.
