# A default of `nextval('name'::text)` was tied to the sequence of that moment

Area: names. Kind: wrong. Outcome: fixed.

Listed without a script. The sequence could not be dropped and made again, as it can in PostgreSQL.

**Cause.** Any cast around the name was taken for `::regclass`.

**Fix.** Only a bare literal or one cast to `regclass` ties the default, and only if `nextval` is the built-in.

**Test.** `name-lookup.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
