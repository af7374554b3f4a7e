# A locker that foreign keys' checks kept overtaking stopped all updates of its row

Area: locks. Kind: stop. Outcome: fixed.

A tester found it. In `updates_wait_for_ever_behind_a_starved_locker.py`, children were inserted without a break. One FOR UPDATE or DELETE of their parent then never got its turn, and nor did any UPDATE behind it.

**Cause.** FOR KEY SHARE always passed the queue, and every other mode waited behind its first.

**Fix** (`starvation.rs`). After about 0.2 s, weaker modes pass a locker that is waiting for checks. Once all the checks that it found have ended, new ones queue for up to a second, so that the row drains.
To make every check queue would have held inserts behind one idle transaction, and made deadlocks that PostgreSQL does not have. To let updates pass would not have been enough, since a waiting DELETE holds its row.
A first version spared the requests that must not wait. The script passed, but the locker never got the row, since a check first asks in just that way.

Tests: the three about checks and lockers in `crowd_tests.rs`, and `a_parent_is_locked_while_its_children_are_inserted_without_a_break` through SQL. A check can now be delayed by a second. If overlapping checks each last longer than that, the locker still waits for as long as they go on, as in PostgreSQL.
