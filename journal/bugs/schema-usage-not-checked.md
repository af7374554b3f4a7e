# USAGE on a schema was checked by each caller, and several forgot

Area: names. Kind: security. Outcome: fixed.

Shown by `names/schema_usage_not_checked.py`. A role attached a private schema's trigger function to its own table.
Collations, `%ROWTYPE`, `regtype`, `regproc` and PREPARE had the same hole.

**Cause.** The lookups did not check.

**Fix.** The resolver finds nothing in a schema that the path's role may not use, and says 42501 if a name spells it
out. Literals of `regclass` and its kin are now resolved when they are bound, so that a default which names a private
sequence still works for its users.

**Test.** `name-lookup.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
