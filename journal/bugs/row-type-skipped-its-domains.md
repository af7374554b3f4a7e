# A value of a table's row type was not checked against its columns' domains

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/row_type_skips_its_domains.py`. The guess was right: types don't know their domains. So a
value is now checked wherever it is made such a row: in `Binder::admitted_row` for casts, arguments,
parameters and JSON, and in `routine/domains.rs` for variables, their fields and results. As in PostgreSQL, a
field that comes straight from a column of that domain is not checked again. A cast of a whole array to such
rows, other than from `ARRAY[...]`, is refused with 0A000.

Test: `crates/sql/pgwire/tests/scenarios/alone/columns-and-domains.txt`. Its lines on row types failed on
`01ec486`.
