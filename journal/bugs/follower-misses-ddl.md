# A follower used an older function than its predecessor

Area: fast-paths. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it, with `locks/known_follower_misses_ddl.py`: later writers of a hot row booked the old fee, after an earlier one had booked the new.

**Cause.** Others can take a forecast as soon as the owner grants its lock. But its maker began to vouch for the definitions only when it heard of the grant.

**Fix.** If the schema's version has risen between its request and the reply, it withdraws its forecasts, and its followers run again. It keeps its own locks.

**Test.** `a_forecast_is_withdrawn_if_ddl_has_come_during_its_wait` in the tests of `txn`. The script needs lost packets, and pausing a node in their place did not show the bug.

**Cost.** After DDL, those who were in a hot row's queue pass the row on only at their commits.
