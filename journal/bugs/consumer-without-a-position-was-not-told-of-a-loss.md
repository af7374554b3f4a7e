# A consumer that named no position was not told of an accepted loss

Area: feed. Kind: loss. Outcome: fixed.

Found by a tester. After `accept-loss`, `pg_logical_slot_get_changes` went on without a word, though its caller had a commit that the cluster had lost.

**Cause.** Only a stream's start was checked, against the position that it named.

**Fix.** How far such a consumer had come was lost with the commits. So its first read after the loss gets 55000, by SQL or from position 0/0, and the next goes on.
An error for good would force a new copy on consumers that have lost nothing.

Test: `feed::forks`. Cost: each call locks one more row for a moment. A consumer that repeats any failed call goes on, with only the error in its log.
