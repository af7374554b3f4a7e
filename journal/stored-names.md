# Definitions keep what their names meant

## The problem

The catalog keeps a CHECK, default, index expression or view as SQL text, and bound it again for each
writer, under that writer's search path. A role that could only insert made its own `length(varchar)`,
which fits a `varchar` column better than the built-in, and so passed `CHECK (length(pin) = 4)`. With no ill will, a
later overload changed what a unique index computed. A trigger's `WHEN (new.at < '2024-01-01')` meant another
moment in each time zone, because triggers had been left out of the code that settles literals.

The old code guessed each name's meaning from the text, apart from the binder. Every guess that differed from
the binder's was a bug.

## Options

| | For | Against |
|---|---|---|
| Store the bound tree, as PostgreSQL does | Exact | Needs a printer for every plan node, and ties the catalog's format to the planner's types |
| Qualify names, write out casts, and bind with an empty path | Only text | `f(text, int DEFAULT 0)`, made later, makes `f(x::text)` ambiguous. Preferring the oldest function fails after a RENAME |
| **Text, and the ids of what it uses** | Exact for calls. The ids are also the dependencies | A renaming still edits text |

## Choice

The third. The binder reports what each call and literal came to, `ddl/src/settle.rs` edits the text to say so, and
stored text resolves calls only among its ids. Casts are written out as well, since a dump has only the text. One path
serves tables, domains, views, triggers, parameters' defaults and BEGIN ATOMIC bodies. DROP used to compile every
expression that might name an object, and now looks the id up.

## Types that copy their fields

Each composite type stored its fields' types in full, so 24 statements like `CREATE TYPE t2 AS (a t1, b t1)` cost each
thread 2.5 GB. Storing references (`catalog/src/type_links.rs`) makes the catalog linear. That alone is not enough:
comparing, hashing or sending a type still visits every field of every field. So a type is also limited to 4,096
nested fields. A limit alone would still have let one table of 1,600 such columns store 6 million fields.
