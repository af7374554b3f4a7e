# What a function wrote to a table that DDL was going through was lost

Area: bulk. Kind: loss. Outcome: refused.

A sibling of the row that a function inserted into the target of a CREATE TABLE AS. A function in a USING clause, a new default, an index or a new check could write to that very table, or alter it.
A rewrite then left its rows behind in the old trees, a new index lacked them, a check was valid without having seen them, and its DDL was overwritten. None of it gave an error.

While DDL reads a table's rows (`Ddl::rows_of`), the connection may now neither alter the table nor enter its writers' lock, or an ancestor's: 55006. PostgreSQL refuses the DDL in the same way.

Test: `bulk_steps::a_function_cannot_change_the_table_whose_rows_ddl_is_going_through`, seen to fail.
