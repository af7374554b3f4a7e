# A session that had lost its advisory lock went on answering pings

Area: fast-paths. Kind: wrong. Outcome: fixed.

Shown by `fast-paths/ping_hides_a_lost_advisory_lock.py` and `fast-paths/lost_advisory_lock_passes_a_ping.py`.

**Cause.** The locks were vouched for only by a statement that had begun a transaction, and nothing looked at a silent session.

**Fix.** The connection vouches for them before every message, a lone Sync too. A `Sentry` ends a holder that is idle, asleep or computing.

**Test.** `a_session_that_has_lost_its_advisory_lock_answers_no_ping` in `cluster/shortcuts.rs`, which failed before.

**Cost.** A session that holds an advisory lock has a timer that wakes ten times a second.
