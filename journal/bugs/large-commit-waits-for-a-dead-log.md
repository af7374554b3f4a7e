# A large commit waited two minutes for a log whose stores were down

Area: stores. Kind: promise. Outcome: fixed.

`large_commit_waits_two_minutes_for_a_dead_log.py`, from a test of the fixes to the stores. It held its locks meanwhile. No release had this.

**Cause.** It waited for the stores to [set space aside](commits-that-fit-only-one-by-one.md). The log's bound of 10 s counts from an append, and there was none.

**Fix.** Once that question has gone unanswered for as long, the commits that wait for it fail with 57P03.

Test: the node's `slow_logs::a_commit_waits_no_longer_for_space_to_be_set_aside_than_for_its_log`. Cost: none.
