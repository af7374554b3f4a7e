# A large transaction's NOWAIT fails on a row that it has locked itself

Area: large-transactions. Kind: wrong. Outcome: left.

Newly found, by random sharers and writers: 11 of about 600 transactions got 55P03 for rows that they already shared. `26ad91b` has it too.

**Cause.** To use a spilled row again, a transaction locks its key again. Another who asks for the row holds that key until it has seen the
intent, or queues there behind a third sharer. The owner then takes the key for busy. By the code, SKIP LOCKED passes over the row in the same
way, and a plain lock waits its turn in that queue. No lock is lost.

**Why it is left.** The transaction would have to read its own intent first, and take the row from that. It was found after the last change to
locking that the simulator's long runs could cover.

`tests/known-issues/large-transactions/own_spilled_lock_looks_taken.py` shows it.
