# A read by key that called a function saw two moments

Area: snapshots. Kind: wrong. Outcome: fixed.

Shown by `snapshots/keyed_read_is_torn.py`. A statement that reads one row by its key takes no snapshot, and the condition for that forgot
the functions which it calls. They then took a later one.

`query/src/plan/moment.rs` now says in one place which statements may put their snapshot off: those that call no function, and neither fire
a trigger nor write before they read. The others take it as they start, as in PostgreSQL. A row that is read for an INSERT whose triggers or
checks may read is read at a snapshot too.

Test: `together/one-moment.txt`. Cost: a keyed SELECT or UPDATE that calls a user's function, or a volatile one such as `pg_notify`, makes
one or two more round trips, and does not join a hot row's chain.
