# A client whose machine had rebooted kept its locks

Area: stalls. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa` (`stalls/rebooted_client_keeps_its_locks.py`). Its waiting session was never ended.

**Cause.** Only a run of unanswered probes counted, and the reset ended the connection at the first.

**Fix.** A connection that ends while a probe is unanswered has vanished too, unless the client had closed it before. That is a program which has
exited, and its statement runs on.

**Test.** `a_client_that_answers_a_probe_with_a_reset_loses_its_locks`.

**Cost.** None.

**Not covered.** A reset in answer to fresh data, such as a notice, looks the same as a program's exit.
