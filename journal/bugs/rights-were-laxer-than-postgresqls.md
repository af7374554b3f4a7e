# Five things were allowed that PostgreSQL denies

Area: access. Kind: security. Outcome: fixed.

Found by the review of `69d893fa`, and in earlier comparisons that had judged them harmless. Each lacked its check.

- An ordinary role could store a setting with a dot for itself, its database or a function, and undo a superuser's. That is how [roles exempted themselves](role-exempted-itself-before-an-upgrade.md).
- A publication could be given to a role without CREATE on the database.
- `pg_replication_slot_advance` moved another database's slot. It now gets 55000, as in PostgreSQL 15.
- A role that became a superuser after its login could SET SESSION AUTHORIZATION. It must now be one at both times.
- A new foreign key found parents that FORCE ROW LEVEL SECURITY hides from their owner.

**Cost.** Migrations that store an application's setting must run as a superuser. An owner under its own policies validates a key twice.

**Test.** `what_postgresql_denies_is_denied` in `cluster/rights.rs`.
