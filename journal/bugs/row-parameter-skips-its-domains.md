# A row parameter skipped its domains after DDL

Area: statements. Kind: wrong. Outcome: fixed.

Found by the test of clients and pools: `prepared_row_parameter_skips_its_domains_after_ddl.py`.
A prepared `SELECT withdraw($1)` refused a row with -500 until a GRANT, and then took it. A parameter that was declared with the row's type was never checked.

**Cause.** The check was part of the cast from the unknown type, which a statement with known types does not have.

**Fix.** A portal checks the tables' rows in its arguments before it runs, also those within arrays.

**Test.** `protocol/domain_parameters.rs`, which PostgreSQL passes too.

**Cost.** The domains' checks are bound for each execution that has such an argument.
