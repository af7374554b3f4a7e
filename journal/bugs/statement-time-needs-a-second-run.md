# `statement_timestamp()` after a lazy increment failed where no second run was possible

Area: fast-paths. Kind: promise. Outcome: fixed.

A tester's session with a temporary table got a time from before the row's holder, and then 40001 at its commit.

**Cause.** A statement that began ahead of a lock could only get a later time by running again.

**Fix.** A plan or an expression that reads that time takes the locks first, and the statement's time is taken then. The second run remains for a reading that no plan shows, as in a CHECK.

**Test.** `the_time_of_a_statement_waits_for_its_turn_where_no_second_run_can`. It costs nothing.
