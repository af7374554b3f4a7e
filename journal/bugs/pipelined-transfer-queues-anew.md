# A pipelined transfer between two busy rows waited through seven queues

Area: locks. Kind: promise. Outcome: fixed.

A tester found it, with `pipelined_transfer_queues_anew_at_busy_rows.py`.

**Cause.** A commit's claims are all or nothing. Having waited for one row and found the other busy, it gave the first back and queued for the second, six times over, however long each wait was.

**Fix.** A commit that has queued for half a second withdraws only once more. It then takes its rows in order, and keeps them.

Test: the scenario `a_commit_that_has_waited_long_does_not_queue_anew_for_ever`. It takes three queues, where a transfer that is sent a statement at a time takes two: readers count on a claim's holder waiting for no one, so the first row can't be kept.
A request that runs again after a cascade still queues anew. What this does to the rate in a lasting overload was not measured.
