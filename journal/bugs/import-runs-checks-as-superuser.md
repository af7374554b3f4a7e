# An import runs the source's checks with the importing role's rights

Area: moving. Kind: security. Outcome: left.

Newly found, as a sibling of [the tools' search path](tools-trust-search-path.md).

**Cause.** A CHECK, an index's expression and a generated column run as whoever writes the row, as in PostgreSQL, and the import writes as a
superuser. `pg_restore` has the same hole.

**Not fixed.** `SET ROLE` to the owner would not do, since the function can reset it, and a plain import has no owners. The import now
names each such function of an ordinary role before it copies anything.

**Test.** `tests/known-issues/moving/import_runs_checks_as_superuser.py`, expected to fail.
