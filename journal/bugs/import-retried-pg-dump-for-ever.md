# An import tried for ever if only `pg_dump` could not connect

Area: moving. Kind: stop. Outcome: fixed.

A lead of the review of `69d893fa`. It has no script.

**Cause.** Each failure to connect counted as passing, though libpq has settings and certificates of its own.

**Fix.** The import stops after ten such failures in a row, between which it has itself connected. A full server is still waited for.

**Cost.** None.

**Test.** `import_chores::an_import_gives_up_if_only_pg_dump_cannot_connect`.
