# A node that woke from a freeze reported an old row in a routine's error

Area: snapshots. Kind: wrong. Outcome: fixed.

A tester found it in the fix for frozen machines. A routine waited for a row, and raised 40001 with the row's values in its message.

**Cause.** Errors that say only that work was given up need a weaker proof, and were known by their state alone.

**Fix.** An error from RAISE needs the full proof, whatever its state.

Test: `it_grants_no_lock_to_a_request_that_has_waited_since_before`.
