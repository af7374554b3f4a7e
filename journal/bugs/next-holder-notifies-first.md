# A row's next holder was heard first

Area: fast-paths. Kind: wrong. Outcome: fixed.

The test of the core under faults found it, with `next_holder_notifies_first.py`: B waited for A's row, and a listener got B's notification before A's.

**Cause.** A notification's place is a snapshot, which an errand took. Only a transaction's own requests wait for whoever has handed it a row.
The place was also taken before the deferred checks, which may wait for others.

**Fix.** The transaction takes that snapshot itself, and after its deferred checks. Other errands, such as that of `pg_xact_status`, may still run ahead of a predecessor. That was not tried.

**Test.** `notifications::whoever_has_waited_for_a_row_is_heard_after_its_holder`. It fails on `69d893fa` at the deferred check. The handover is a race, which the script showed and the test's one run did not.

**Cost.** None.
