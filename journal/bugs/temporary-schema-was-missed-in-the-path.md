# The temporary schema was passed over in the search path

Area: statements. Kind: wrong. Outcome: fixed.

The manual listed it among the differences. With `pg_temp` first, `current_schema()` named the next schema, and `current_schemas()` never listed it. After a schema that does not exist,
`pg_temp` did not count at all, so CREATE TABLE made a lasting table.

**Cause.** The schema exists only from its first use, and three places each had their own idea of the path.

**Fix.** They ask `begins_with_temporary`. `current_schemas()` also lists no schema twice.

**Cost.** None.

**Test.** The scenario `temporary-schema-in-the-path.txt`.
