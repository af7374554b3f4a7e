# A crowd at one row stopped the thread that owns it

Area: stalls. Kind: stop. Outcome: fixed.

A tester found it. In `crowd_at_one_row_stops_its_owner.py`, 9,000 adders and 1,500 readers made the owner exit. In `crowd_of_lock_upgrades_stops_its_owner.py`, 3,000 upgrades held up other tables for 5 to 15 s.
In `deferred_increments_stay_starved_after_a_short_lock.py`, the rate never came back after a lock of 2 s.

**Cause.** Holders, waiters, bookings and waiting reads were flat lists, and nearly every operation walked one, some once for each member of another. Each read listed and asked every writer.
The search for deadlocks could also choose a crowd's first waiter as the victim, and then found no other cycle in that round.

**Fix.** All three of a row's lists are indexed by kind and by transaction (`roster.rs`), reads by the writers that they wait for, and reads at a crowded row share their questions (`readers.rs`).
Among waits of one age, the victim is the one that is in the fewest cycles. [The design](../crowds-at-one-row.md) has the options and what is left.

Tests: `crowd_tests.rs` counts the work for each of 10, 1,000 and 100,000 sharers, and `a_crowd_of_one_age_loses_all_but_one_in_one_round`. A row with few holders allocates nothing new.
A read of a row with 64 writers or more may wait for one more round of questions.
