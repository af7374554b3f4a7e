# Workers escaped timeouts, cancels and the memory guard

Area: bulk. Kind: stop. Outcome: fixed.

`large-statements/workers_escape_the_memory_guard.py` and `large-statements/workers_ignore_timeout_and_cancel.py`, from the review of `69d893fa`: one SELECT took
every node past its memory, and another held every thread of the cluster long after its timeout.

**Cause.** The threads that watch time and memory knew only clients' sessions. A worker heard of a cancel by a letter, which its own thread had to open.

**Fix.** Workers' interrupts are registered with the node. One that holds its thread for a second is stopped, and the leader then does the work on its own thread,
where a cancel reaches it. Sending the leader's deadline along would have mended the timeout, but not the cancel, nor the other clients' wait.

**Test.** `a_worker_that_never_yields_is_stopped` in the cluster tests' `workers_as_leaders.rs`, which hung before the fix, and `workers_are_stopped_for_memory` in
`sql/session/src/shared.rs`.

**Cost.** A statement in which one row takes over a second runs on one thread.
