# A large transaction's NOWAIT fails on a row that it has locked itself

Area: large-transactions. Kind: wrong. Outcome: fixed.

Newly found, by random sharers and writers: 11 of about 600 transactions got 55P03 for rows that they already shared. `26ad91b` has it too.

**Cause.** To use a spilled row again, a transaction locks its key again. Another who asks for the row holds that key until it has seen the
intent, or queues there behind a third sharer. The owner then takes the key for busy. By the code, SKIP LOCKED passes over the row in the same
way, and a plain lock waits its turn in that queue. No lock is lost.

**Fix.** A large transaction's lock request names its writer. If the row is that writer's intent, the owner treats the request as a holder's: it goes
ahead of the queue, and waits for those who will give the key back when they see the intent. A plain lock had queued too, behind writers that were waiting for others.

Test: `racing/spilled-lock-again.txt`. Cost: a byte in each lock request, and a look at the row if a large transaction finds a key busy.
