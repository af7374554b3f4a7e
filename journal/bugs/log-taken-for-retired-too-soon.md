# A dead node's log was not retired, if the coordinator had heard of the death from a peer

Area: stores. Kind: promise. Outcome: fixed.

Newly found, by `--seed 3050671 --stack full`: 40 s after all had healed, the view still listed a former member's log. Nothing was lost.
The log would have kept its space, and been replayed by any recovery, until the next change of members.

**The cause.** The coordinator asks once in an epoch for the former members' logs to be retired, and its lease client repeats that until the log
is no longer listed as former. This coordinator was cut off from the stores, and had its view from a peer. In its lease client's older
state the dead node was still a member, so not former, and the client dropped the request as done.

**The fix.** The client takes a log for retired only if its state has admitted that incarnation, and lists it neither as a member nor as former.

**The tests.** `a_log_is_retired_for_a_node_that_heard_of_the_departure_from_a_peer` in membership's `tests/scenarios.rs`, and the seed.
Both failed without the fix.

**A wrong guess.** We first suspected the recent changes to the keeper. The code at fault is older.
