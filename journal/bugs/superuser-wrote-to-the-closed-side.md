# A superuser's write after a cutover or a return was lost

Area: moving. Kind: loss. Outcome: fixed.

The manual admitted it (K11, W8), and `moving/superusers_write_after_a_cutover_is_lost.py` showed it. The same held for tidepool after `go-back`.

**Cause.** Read-only is only a default, and neither a connection limit nor CONNECT binds a superuser.

**Fix.** Closing either side puts a statement trigger on each table (`import/src/fence.rs`). It refuses only while the database is closed, so the documented way to open it by hand needs no further step.
It does not fire on a replica, so the way back passes. Opening removes the triggers afterwards, and a later import leaves out any that remain.

| Other option | Why not |
|---|---|
| `ALLOW_CONNECTIONS false` | It can't be set from within the database, and keeps out the next run, the way back and the documented reopening |
| NOLOGIN for superusers, or `pg_hba.conf` | They belong to the whole server |
| A login trigger | Only from PostgreSQL 17 on, and it would refuse the operator too |

**Limits.** DDL passes, since the way back needs it, and a table that is made later has no trigger. So do `nextval`, and a superuser who asks for `session_replication_role = replica`.
A cutover fails, with the source open, if that lacks PL/pgSQL or has a schema of its own named `tidepool_fence`.

**Cost.** One small commit for each table, in the pause. With 300 empty tables, a cutover's pause was 2.0 s before and 1.1 s after, and a return's 1.1 and 3.0 s. Those are single runs on busy cores, the later ones of a debug build.
Removing the triggers can hold one table's clients for 2 s behind a long reader, and then gives up with a warning.

**Test.** `closed_sides::a_superuser_writes_only_to_the_side_that_is_open`, the two tests after it, and `round_trip`.
