# A trigger could drop the table of the flat program that had fired it

Area: fast-paths. Kind: wrong. Outcome: fixed.

With flat programs on, a DELETE by key cascaded to a child whose trigger truncated the parent. That went through, where PostgreSQL gives 55006. No release had it.

**Cause.** A statement without operators marked its tables as in use only if it called a function. That had been enough for the shortcuts before it, which fire no trigger.

**Fix.** Every flat program that writes marks its tables. Its view is also the current one while its AFTER triggers run.

**Test.** `a_trigger_finds_the_statement_still_running` in `pgwire/tests/protocol/flat_programs.rs`.

**Cost.** Two counts of references for each such statement.
