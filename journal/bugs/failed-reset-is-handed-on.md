# A pool's next client got a role that was not its own

Area: access. Kind: security. Outcome: fixed.

Found by the review of `69d893fa`, in two ways.

- `access/pgbouncer_hands_on_a_session_that_was_not_reset.py`: during a stall, DISCARD ALL failed with an ERROR and was rolled back. PgBouncer ignores that,
  so the next client had the last one's role, settings and temporary tables. Now any reset between transactions that fails for a passing cause ends the connection (`request.rs`).
- `access/discard_all_drops_the_configured_role.py`: resetting `session_authorization` set `role` to none, and so dropped that of `ALTER ROLE ... SET role`. It now resets it.

**Cost.** A pool reconnects after such a failure.

**Tests.** `cluster/refusals.rs` and `protocol/resets.rs`.
