# Cursors over set-returning functions took a node far past its memory

Area: hangs. Kind: stop. Outcome: fixed.

A sibling of [what connections kept](connections-kept-any-amount-of-memory.md). 
Some 200 cursors, each moved by one row, took a node with `--memory-mib 500` to 1,400 MiB, and it was still growing.

**Cause.** `Execution::size_bytes` added a fixed 128 KiB for a cursor's operators. But `Functions` (`query/src/execute/sources.rs`) keeps the array
that `unnest` is going through, all the rows of a function in PL/pgSQL, or the suspended query of one in SQL with its arguments. All three were seen.
So the connection seems within its share. The guard stops a statement now and then, which ends a plain transaction and frees its cursors, but after
ROLLBACK TO the earlier ones are still open.

**Fix.** Every operator must now say what it keeps beside its reservations (`Operator::held_bytes`), through suspended functions too. Charging
that to the statement's budget instead would make `work_mem` refuse calls that work. The search for siblings found these, all now counted or dropped:

- A scan's batch and what it has read ahead, a system view's rows, a subquery's remembered value, a window's running aggregate, and a plan that was refined for its arguments.
- A cursor that is older than the savepoint kept its growth though its FETCH was refused. Now the cursor itself fails.
- Deferred checks and triggers, and a transaction without BEGIN that its client holds open by sending no Sync. These count while the node is over its limit.
- A connection's 16 regular expressions could take 500 MB. The older ones now share 8 MiB, and in a shortage all are dropped before the connection
  waits for its client. So are large constant expressions of PL/pgSQL.

**Cost.** With no shortage, a few relaxed loads for each statement. A cursor weighs a function's rows once, when it calls the function.

**Test.** `crates/sql/pgwire/tests/protocol/kept_memory.rs`.
