# A standby took LISTEN, NOTIFY and any LOCK

Area: backups. Kind: promise. Outcome: fixed.

Seen by the review of `69d893fa`. A listener at a standby hears nothing of the first site's, and a SHARE lock there does not keep its writes out, but both succeeded. PostgreSQL gives 25006.

**Cause.** A read-only transaction may run them, and a standby's sessions were only that.

**Fix.** A standby refuses LISTEN, NOTIFY, `pg_notify`, `pg_logical_emit_message`, and LOCK in a mode above ROW EXCLUSIVE.

**Test.** `read_only::a_standby_refuses_what_could_not_work_beside_the_first_sites_commits`.

**Cost.** None.
