# A request that waited beside DDL read its earlier rows again

Area: fast-paths. Kind: wrong. Outcome: fixed.

It was a known issue that any DDL during a wait for a row made a request run again, so that its first SELECT showed a commit from during the wait. A tester found the same for a wait at a table that was rewritten.

**Cause.** The first was not the request's own premise. It had made a forecast on an earlier row, and so relied on all definitions for the sake of its followers, who mostly did not exist. The second is a second run from the request's start, for a fresh snapshot.

**Fix.** If DDL refutes a premise that is only the followers', the leader withdraws its forecasts and goes on. A statement that finds a table rebuilt gets 40001 if an earlier one of its client has read before a wait of 20 ms or more.

**Left.** A crowd still runs as if it had come later. And a call that finds a table rebuilt still runs again whole, with its function's earlier statements. Two ways for a second run to keep the earlier answers were thought through, and not built.
To replay them is wrong unless the run also keeps every lock that they were read under. To move the rerun point past each verified read is exact, but an attempt in midway can't rank, forecast or be rehearsed, so a transfer that begins with a SELECT would lose all three.

**Test.** `a_read_keeps_its_answer_though_ddl_comes_during_a_later_wait`. `a_second_run_does_not_show_the_advisory_lock_of_the_first` had demanded that an earlier statement read anew. Its two statements are now one call.

**Cost.** That 40001, where PostgreSQL has none.
