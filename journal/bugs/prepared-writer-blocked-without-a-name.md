# A waiter for a large prepared transaction had no blocker

Area: backups. Kind: promise. Outcome: fixed.

The review of `69d893fa` found it, with `copies/waiter_for_a_large_prepared_transaction_has_no_blocker.py`. `pg_blocking_pids` was empty.

**Cause.** An intent's stand-in kept the name that its writer had before the PREPARE.

**Fix.** A shard inquires in each round after the writers that someone waits for, and renames those that are prepared.

**Test.** `two_phase::a_large_one_is_the_blocker_of_those_who_waited_before_it_was_prepared`.

**Cost.** 20 messages a second for each such writer and shard.
