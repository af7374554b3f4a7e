# A statement was rolled back because its client had exited

Area: statements. Kind: promise. Outcome: fixed.

A job that sent `CALL month_end()` and then exited, or lost its terminal, had its statement ended within about a minute. PostgreSQL and
`0f2cabe1` run it to its end and commit it. It came with [the watch for vanished clients](vanished-client-keeps-its-locks.md), and was never released.

**Cause.** The watch took any closed socket for a vanished machine. But a live kernel resets the connection of a program that has exited: at once
if input was unread, and otherwise at a later probe.

**Fix.** A closed socket counts only if its probes had gone unanswered. So a killed program keeps its locks until its statement is over, as in PostgreSQL.
To end just those statements that could never commit, the watch would have to know the rest of the query string or pipeline.

**Test.** `what_a_client_has_asked_for_before_it_exits_runs_to_its_end` in pgwire's `vanishing.rs`.
