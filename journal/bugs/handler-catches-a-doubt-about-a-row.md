# Under READ COMMITTED, WHEN OTHERS caught a 40001 that PostgreSQL never raises

Area: fast-paths. Kind: wrong. Outcome: fixed.

A sibling of `handler_swallows_a_hidden_abort.py`. An UPDATE waited for a row whose holder gave it another key and then its own again. The
handler around it committed its fallback, where PostgreSQL updates the row. So did one around a foreign key's check.

**Cause.** Two fixes met. One lets a handler catch `ConcurrentUpdate`, as PostgreSQL does under REPEATABLE READ. The other raises that
at any level, when it can't tell a row from another that has taken its key.

**Fix.** Under READ COMMITTED no handler catches it, so the client gets 40001. Only a statement that has failed pays.

**Test.** `no_handler_catches_a_doubt_about_which_row_has_a_key` in `cluster/reruns.rs`.
