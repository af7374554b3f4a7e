# A notification that was acknowledged before UNLISTEN never came

Area: fast-paths. Kind: wrong. Outcome: fixed.

Shown by `fast-paths/unlisten_drops_earlier_notifications.py`.

**Cause.** The inbox was read only after a query, and only if the session still listened. After a COMMIT in the extended protocol it was not
read at all, because the Sync had set a rerun point.

**Fix.** A listener that is between transactions is given all that has been acknowledged before its next message is handled, as in PostgreSQL.
Its rerun point ends before ReadyForQuery.

**Test.** `what_was_acknowledged_before_unlisten_is_heard` in `cluster/shortcuts.rs`, which failed before.

**Cost.** Each transaction of a connection that listens reads the inbox twice, not once.
