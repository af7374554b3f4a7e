# Which of the manual's caveats about access are holes

The review of `69d893fa` listed each caveat about logins, cleartext and the audit trail. The question for each was whether data or access leaks under default settings.

**It did, and is fixed:** [TLS off loopback](bugs/bare-node-admitted-cleartext.md), [a stalled or full log](bugs/audit-trail-failed-open.md),
[a renamed auditing role and `pg_stats`](bugs/ways-round-the-audit-trail.md), and [the leniencies](bugs/rights-were-laxer-than-postgresqls.md).
The package now installs `tidepool.env`, where a bucket's keys go, for root alone.

| Stays | Why | Basis |
|---|---|---|
| `/ready` and `/metrics` need no login | They give counts and times. No table, role or value appeared | tried |
| Stores and backups have no encryption without a key; `control` has a verifier | None of their files was readable by another user. A key made by default would lie beside the data, or be lost with the site that the backup is for. The verifier is salted SCRAM | tried |
| Guessing passwords is only slowed | A lockout would let anyone stop the application. PostgreSQL doesn't even slow it | read |
| A revocation list is read at the start | By default no certificate logs anyone in. NOLOGIN holds at once | read |
| A REPLICATION role reads every change | Only a superuser gives that, and it is PostgreSQL's meaning | read |
| A plain dump runs its code as whoever restores it | As in PostgreSQL. The import confines it by default | read |
| `pg_hba.conf` is not carried | Every login still needs its password, and a role that the source did not admit on one gets none | read |
| The trail has literals | It is off by default, and they are what it is for. `tidepool up` makes logs for their owner alone | tried |
| A statement that can't be planned has no record | It reads no row, and a denial has its own line | tried |
| An owner's ADD CHECK reads a watched column with no OBJECT record | Its DDL line is always logged | tried |
| A denial's line has no text if a comment fills the first 1,024 bytes | It still names the role, the client and the table, and nothing was done | tried |
| `pg_read_all_stats` alone may log in to the console | It can read everyone's statements in SQL | read |
