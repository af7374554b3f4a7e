# The session's functions ignored the names of their arguments

Area: SQL. Kind: wrong. Outcome: fixed.

The binder placed named arguments only for the functions of `types`. Those of the session and of sequences took them by position. So
`pg_create_logical_replication_slot('s', 'pgoutput', twophase => true)` made a *temporary* slot, and `pg_terminate_backend(timeout => 5000, pid => 7)` meant process 5000.

They now go the same way. A function whose parameters' names are not listed refuses named arguments with 0A000.

Test: `feed::slots::arguments_go_by_their_names`.
