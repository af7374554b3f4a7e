# A worker had its own modes and table locks, and a handler hid the difference

Area: bulk. Kind: wrong. Outcome: fixed.

From the review of `69d893fa`:

- `large-statements/handler_in_a_worker_catches_a_false_deadlock.py`: after LOCK TABLE, a worker's function waited for its own leader. `WHEN OTHERS` caught the
  40P01, and the report's sums were wrong.
- `large-statements/workers_report_their_own_isolation.py`: `current_setting` gave "repeatable read", and read-only.

**Cause.** Only a write's workers borrowed the leader's table locks. Any worker showed the modes that it runs in. And "the leader does it again if a worker fails"
holds only for errors that reach the leader.

**Fix.** A query's workers borrow the table locks too, and show the leader's modes. A handler in a worker catches only errors about data, of classes 22 and P0. So
the 25006 of its read-only transaction, which the test found, and its 53200 also go to the leader.

**Test.** `workers_as_leaders.rs` among the cluster tests, which failed before the fix.

**Cost.** A query whose function catches an error of another class runs again on one thread.
