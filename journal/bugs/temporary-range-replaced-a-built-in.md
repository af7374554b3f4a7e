# A temporary range type took over calls of a built-in, also in stored SQL

Area: names. Kind: security. Outcome: fixed.

Shown by `names/temp_range_replaces_built_in.py`. `random()` became a constant, and a unique index took a duplicate.

**Cause.** A call looked for a range's constructor first, through the reader's whole path.

**Fix.** A call never searches the temporary schema, and a constructor is ranked like any other overload. Stored SQL is
bound with `SearchPath::stored()`, in which a name without a schema is always a built-in.

**Test.** `name-lookup.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
