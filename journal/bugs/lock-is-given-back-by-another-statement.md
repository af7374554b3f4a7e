# A statement gave back a foreign key's lock, or kept locks that it had no use for

Area: fast-paths. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found these, with `locks/taker_drops_a_foreign_keys_lock.py`, `locks/child_loses_its_lock_on_the_parent.py` and
`locks/update_from_locks_rows_it_does_not_match.py`. In the first, an orphan committed.

**Cause.** A lock counts its uses. One that is taken ahead, or only tried for, adds none, but giving it back took one away, which could be a foreign key's.
The lock on a parent that is referred to by a unique key was never counted. And a join that matched no row never came to give back what it had locked ahead.

**Fix.** `unlock_all_unused`, which all who lock ahead call, no longer ends any use. Only `unlock_unused` does, for a caller that has got that one lock.
The parent's lock is counted, and so is that of a row which its statement has already written. The join's keys are collected before it may end.

**Tests.** `kept_locks::a_taker_that_skips_a_row_keeps_its_foreign_keys_lock_on_it` and the scenario `key-shares.txt`, which fail on `69d893fa`.

**Cost.** None.
