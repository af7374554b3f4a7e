# The array of a table's rows had no type, and two types could share a name

Area: statements. Kind: wrong. Outcome: fixed.

A tester found both with drivers' own tests. `'payments[]'::regtype` was `record[]`, so asyncpg and JDBC could send no such array. With types `status` and `_status`, `pg_type` had the second name twice.

**Cause.** A table draws no id for that array. An array's name was always its element's after one underscore.

**Fix.** The array's oid is the relation's with the top bit set, which no id has, so nothing stored changes. The catalogs name an array by the fewest underscores that are free, going from the oldest type.

**Test.** The end of the differential script `defined-types.sql`.

**Cost.** `pg_type` has a second row for each table and view, as in PostgreSQL. Such an oid is over 2^31.
