# A payment beside a temporary table ended its session

Area: sessions. Kind: stop. Outcome: fixed.

A tester sent a transaction whole that wrote to a table with ON COMMIT DELETE ROWS, waited for a row, and then met a duplicate. It got FATAL XX000.

**Cause.** A commit with DDL rolled its transaction back even if that was to run again with its locks. The second run then indexed an empty buffer.

**Fix.** Every step of a commit ends by `rollback_unless_resumed`, and both ways back refuse a transaction that has ended.

**Test.** `a_commit_that_empties_a_temporary_table_can_run_again_after_a_wait`. It costs nothing.
