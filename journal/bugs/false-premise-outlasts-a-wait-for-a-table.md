# A false premise outlasted a wait for a table

Area: locks. Kind: wrong. Outcome: fixed.

A request added to a missing row, and then waited for a table. If the table's holder inserted that row, the answer was UPDATE 1. And a duplicate got its 23505 only once the table was free.

**Cause.** A wait to enter a table goes ahead of the premises, which were checked only after it.

**Fix.** If the table stays closed for 0.1 s, the request takes its earlier rows, and only then waits where others can see it. So a later writer of those rows no longer goes first.

**Left.** If one of those rows is crowded, it takes none. It only looks at the rows of its first 16 premises, and runs again if one is false.

**Tests.** `a_duplicate_does_not_wait_for_the_table_of_a_later_statement` and `a_row_that_was_missing_before_a_wait_is_not_found_after_it` in the cluster tests, and `racing/earlier-rows-and-a-table.txt`.

**Cost.** Busy rows have a queue when a table opens again. Payday with 300 clients on busy payers had its transfers' table closed three times for 0.3 s, on 3x1 and a crowded machine, one run each.
The p99 of those seconds rose from 340 ms to between 337 and 357, and with round trips of 10 ms from between 508 and 535 to between 527 and 670. Each queue was gone a second later.
