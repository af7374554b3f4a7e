# ANY locked the rows of its subquery past the one that decides

Area: SQL. Kind: promise. Outcome: fixed.

IN, ANY and ALL read their whole subquery before they looked at it. With FOR UPDATE there, they waited for rows that PostgreSQL never comes to, and could get a needless 40001 from one.

A subquery that locks is now read only as far as needed, and a later outer row goes on from there. An uncorrelated `= ANY` is still read whole, since PostgreSQL hashes it.

Test: `locks_in_turn::a_statement_that_waits_holds_no_later_lock_and_leaves_none_that_it_has_not_needed`.
