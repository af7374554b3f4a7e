# A statement on a list of keys took a row that was inserted during its wait

Area: fast-paths. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `locks/known_waiter_takes_a_later_row.py`.

**Cause.** It waited with no snapshot, and then asked again for the later keys, also those that had had no row.

**Fix.** A request that lacks a snapshot waits for nothing if any of its keys has no row. The statement then takes a snapshot and goes the ordinary way.

**Test.** The scenario `racing/rows-of-its-own-moment.txt`. **Cost.** A few round trips for a list with both a busy and an absent key.
