# A false premise outlasted a wait for a table

Area: locks. Kind: wrong. Outcome: fixed.

A request added to a missing row, and then waited for a table. If the table's holder inserted that row, the answer was UPDATE 1. And a duplicate got its 23505 only once the table was free.

**Cause.** A wait to enter a table goes ahead of the premises, which were checked only after it.

**Fix.** Before such a wait it looks at the rows of its first 16 premises, and runs again if one is false.

**Left.** It holds none of those rows while it waits. To lock them would make a queue at each busy row whenever DDL closes a table, which was reasoned and not measured.

**Tests.** `a_duplicate_does_not_wait_for_the_table_of_a_later_statement` and `a_row_that_was_missing_before_a_wait_is_not_found_after_it` in the cluster tests.

**Cost.** One round trip for a request that has premises and finds a table closed.
