# WHEN OTHERS caught an abort that was only meant to run the statement again

Area: fast-paths. Kind: wrong. Outcome: fixed.

`handler_swallows_a_hidden_abort.py` showed it. A function that returned 0 on any error did so when its table had just been indexed, and the account got no interest.
So did one that updated a row which had got another primary key, and a reader that stepped back from a deadlock with DDL.

**Cause.** A handler caught every error that left the transaction usable, including those that PostgreSQL never raises. That also took in a snapshot
that was too old, and a recovery that had aborted a helper transaction, such as the one that stocks a sequence.

**Fix.** `EngineError::may_be_caught` lists those that PostgreSQL could raise in the same place, so a new error can't be caught until someone says so. Nor can one
that a second run would hide. If there can be no second run, the client gets 40001.

**Test.** The three `no_handler_catches_...` in `cluster/reruns.rs`, seen to fail.

**Cost.** None. A row that has moved to another partition gives 40001 in PostgreSQL too, where a handler can catch it. Here that is hidden or reaches the client.
