# NOWAIT and SKIP LOCKED waited behind a sweep that had no room in its log

Area: large-transactions. Kind: promise. Outcome: fixed.

Suspected from the code, and then shown in a scenario. They wait for a sweep, since that is only one commit. But a sweep locked its rows
first, and its commit then waited for room in the log. Bulk work goes at a backup's pace, so behind a stalled backup that could take 30 s.

**Fix.** A sweep waits for room before it takes its first lock, and its commit does not wait. A statement that sweeps rows in order to lock them
is held only to the limit on ordinary commits, and a timeout now stops it.

**Test.** `a_sweep_waits_for_room_in_its_log_before_it_locks` in `compute/node/tests/scenarios`.

**Cost.** A log may pass its limit by one commit of each sweep that is under way.
