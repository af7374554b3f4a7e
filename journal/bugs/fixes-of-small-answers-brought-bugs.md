# Fixes of small answers and of EXCLUSIVE MODE brought four bugs

Area: statements. Kind: wrong. Outcome: fixed.

Independent tests of those fixes found it (`answers/locking_query_reorders_its_select_list.py`, `answers/row_count_is_one_for_an_assignment_that_found_no_row.py`, `answers/union_of_rows_with_a_domain_loses_its_fields.py`, `locks/exclusive_lock_deadlocks_with_a_payment.py`). None was in a release, but for the deadlock after FOR UPDATE.

**Cause.** A function that moved below a lock overtook the columns to its left. An expression's own FROM counted as a subquery. A query's row had only some of its domains. EXCLUSIVE MODE held the writers' lock while it waited for the row lockers.

**Fix.** Those columns move too. Such an expression counts no row if it is NULL, which is still wrong for a row that has a NULL. A query's row has no domains. The row lockers are awaited first, and a writer needs no second lock.

**Test.** The ends of the scenarios `oddities.txt`, `domains-in-calls.txt` and `exclusive-mode.txt`.

**Cost.** None.
