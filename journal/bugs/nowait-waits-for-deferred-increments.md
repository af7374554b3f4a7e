# NOWAIT and SKIP LOCKED waited after a deferred increment

Area: fast-paths. Kind: promise. Outcome: fixed.

The review of `69d893fa` found it, with `locks/nowait_waits_after_a_deferred_increment.py`.

**Cause.** A statement turned its transaction's reservations into locks before it read them, and always waited for that.

**Fix.** It does so with its own policy for that table. SKIP LOCKED does not see a row that it can't lock, and NOWAIT gets 55P03 if it must read one. So does SKIP LOCKED if
the statement also reads the table for something else, since the row has no one value to show.

**Test.** The scenario `unlike/deferred-increments-and-nowait.txt`. **Cost.** That 55P03, also for a row that the conditions would have left out.
