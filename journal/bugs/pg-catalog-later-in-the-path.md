# `pg_catalog` came first even where the search path placed it later

Area: names. Kind: wrong. Outcome: fixed.

Listed without a script. With `search_path = own, pg_catalog`, `own.lower(text)` and a domain `own.bytea` were not
found.

**Cause.** Built-in types and functions were tried before the path was consulted.

**Fix.** The resolver asks for the built-ins when it comes to `pg_catalog`. Definitions made under such a path spell out
the schema. Operators are all built in, and have no rivals.

**Test.** `name-lookup.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
