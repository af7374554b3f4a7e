# An unknown outcome left a session half changed

Area: stalls. Kind: wrong. Outcome: fixed.

Found by the test of `4ddbf13d` (`stalls/timed_out_commit_leaves_temporary_tables_half_changed.py`). A COMMIT got 08007 and committed. Its session
still saw the rows that it had truncated, and used an index that it had dropped.

**Cause.** The session took an unknown outcome for a rollback. A timeout now leads there on a node that stays a member, so nothing ended the session.

**Fix.** The 08007 is fatal if the session's own state depends on the outcome: temporary definitions, settings, channels or held cursors.

**Test.** `an_unknown_outcome_ends_only_a_session_whose_state_depends_on_it`.

**Cost.** Such a client must connect again. In a session with temporary objects any DDL counts, since they may depend on what it changes.
