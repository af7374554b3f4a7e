# Cursors over set-returning functions take a node far past its memory

Area: hangs. Kind: stop. Outcome: left.

A sibling of [what connections kept](connections-kept-any-amount-of-memory.md). `hangs/cursors_keep_what_functions_returned.py` shows it, and is
expected to fail. Some 200 cursors, each moved by one row, took a node with `--memory-mib 500` to 1,400 MiB, and it was still growing.

**Cause.** `Execution::size_bytes` adds a fixed 128 KiB for a cursor's operators. But `Functions` (`query/src/execute/sources.rs`) keeps the array
that `unnest` is going through, all the rows of a function in PL/pgSQL, or the suspended query of one in SQL with its arguments. All three were seen.
So the connection seems within its share. The guard stops a statement now and then, which ends a plain transaction and frees its cursors, but after
ROLLBACK TO the earlier ones are still open.

**A fix** must have the operators report what they hold, through suspended functions too. Charging it to the statement's budget instead would
make `work_mem` refuse calls that work now.
