# Generated columns and indexes were accepted that PostgreSQL would not restore

Area: moving. Kind: promise. Outcome: fixed.

Listed without a script: `array::text` and `money::text` were taken for immutable. Trying every cast between 52 types, and every function that PostgreSQL calls stable, in an index on both servers found
more: ranges, `xml`, all casts of `money`, the same by way of `||`, `pg_typeof`, `enum_first` and its kin, and the `_tz` functions of `jsonpath`.

No setting changes these here, so plans still treat them as immutable. A new definition is now refused with 42P17, as in PostgreSQL. Those that exist go on working.

`date_trunc` with a zone is stable in PostgreSQL 15, and stays allowed, since its answer depends on nothing else.

Test: `immutable.sql`, against PostgreSQL. `tests/last-release` has such a column from before.
