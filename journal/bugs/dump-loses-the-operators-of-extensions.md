# In a dump, `citext` turned case-sensitive, and what used `hstore` or `ltree` was lost

Area: moving. Kind: wrong. Outcome: fixed.

`moving/dump_loses_the_operators_of_extensions.py`. We find an operator by its operands' types, and kept it as a bare `=`. PostgreSQL restores with an empty search path, and finds an extension's
operator only as `OPERATOR(public.=)`. The same held for the overloads that `citext` has of `strpos`, `max` and others, and for `pg_trgm`.

When a definition is printed for a path that lacks an extension's schema, it is now bound, and each such use gets the schema (`ddl/src/extension_names.rs`). IN, BETWEEN and comparisons of rows are written
out first. Doing it then, and not when it is stored, also mends the definitions that exist. Such names are now also read: `public.max(citext)` and `OPERATOR(public.%)` were not found, even in PostgreSQL's own dumps.

NULLIF, IS DISTINCT FROM, `CASE x WHEN` and USING have no place for a schema. They are [another bug](dump-compares-citext-as-text.md).

Test: `dumps::a_dump_keeps_the_order_of_definitions_the_names_of_columns_and_the_operators_of_extensions`.
