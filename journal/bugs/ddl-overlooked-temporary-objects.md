# DDL overlooked other connections' temporary objects

Area: schema-changes. Kind: wrong. Outcome: fixed.

The review of `69d893fa` found it (`schema-changes/domain_constraint_skips_temporary_tables.py`, `schema-changes/drop_overlooks_a_temporary_view_of_an_index.py`). A domain got a valid constraint that a row broke, and a view vanished with an index.

**Cause.** ALTER DOMAIN and DROP INDEX CONCURRENTLY did not ask the register, and that left out the table of a named index.

**Fix.** They ask it, and it has that table. ALTER DOMAIN gets 0A000, as in PostgreSQL.

**Test.** The scenario `parents-beside-ddl.txt`.

**Cost.** That refusal.
