# Takers of a table lock starved its readers

Area: stalls. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa` (`stalls/table_lockers_starve_readers.py`). A SELECT got no answer while three sessions took turns at LOCK TABLE.

**Cause.** The next closer's `Close` reached a shard before the last one's `Open`, so the table was never open there.

**Fix.** A new closer counts those that are already waiting as inside. It waits for them and does not keep them out. One that gives up is struck off
at once.

**Test.** `a_waiter_goes_in_before_a_later_closer_and_a_latecomer_does_not`, and `a_closer_does_not_wait_for_a_waiter_that_has_given_up` for the fix's
own hazard.

**Cost.** A closer waits for the readers ahead of it, as in PostgreSQL.
