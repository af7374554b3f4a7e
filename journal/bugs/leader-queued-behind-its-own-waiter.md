# A large UPDATE deadlocked with a transaction that only waited for it

Area: locks. Kind: promise. Outcome: fixed.

The simulator found it. A worker had locked a row for a large UPDATE, and another transaction waited there. The UPDATE's leader then asked for that row too, and got a 40P01 that no program had made.

**Cause.** A holder that asks for more goes before the queue, but that was decided only when it asked. The worker's intent came later, and made the leader the row's holder while it stood behind the other.

**Fix.** A waiter that becomes a holder by an intent moves before the queue.

**Test.** Seed 9 of `the_first_seeds_pass_with_spills`.
