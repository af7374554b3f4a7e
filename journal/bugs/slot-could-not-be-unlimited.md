# `max_slot_wal_keep_size` refused -1

Area: feed. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa` (`copies/slot_cannot_be_unlimited.py`). That is PostgreSQL's default, and it got 22023.

**Cause.** The setting was a plain size.

**Fix.** With -1, only the stores' space limits a slot, and `safe_wal_size` is NULL.

**Test.** `feed::slots::a_slot_can_be_without_a_limit`.

**Cost.** None.
