# A foreign key refused a parent that was replaced during the wait for another

Area: locks. Kind: wrong. Outcome: fixed.

A tester inserted children of two parents. While the check waited for the first, the second was deleted and inserted again. The answer was 23503, which no client retries.

**Cause.** A batch has one snapshot, from before its first wait, and any parent that had been replaced since counted as one that it had waited for.

**Fix.** A view notes the first parent that it waits for. A later one that has been replaced gives 40001, as a later key of a list does. PostgreSQL would accept it, but one request waits for them all, and does not say for which.

**Test.** `changed_parents` in the cluster tests. It costs nothing.
