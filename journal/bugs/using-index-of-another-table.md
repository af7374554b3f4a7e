# USING INDEX said that another table's index does not exist

Area: statements. Kind: promise. Outcome: fixed.

`ADD PRIMARY KEY USING INDEX` looked only among the table's own secondary indexes, and gave 42704 for any other name. It now looks the
name up in the table's schema, as PostgreSQL does. Another table's index, or the table's own primary key, is 55000, and a relation that is no index is 42809.

Test: `crates/sql/ddl/tests/scenarios/alter-table.txt`, against PostgreSQL too.
