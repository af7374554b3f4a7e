# Long lists in a statement ran far past the timeout

Area: hangs. Kind: stop. Outcome: fixed.

Newly found, by `cluster/growth.rs`, which grows each of over 200 constructs up to its limit. Each of these was seen to
miss its timeout before its fix:

Thousands of EXISTS in one WHERE, of windows, or of CTEs that each read the last, made a plan as deep as the list was
long. At most 64 conditions of a filter now become joins, and a plan may be 2,000 operators deep (54001).

ROLLUP, the WINDOW clause, ANALYZE, GRANT, the fields of a type or of a function's result, a function's SET clauses
and enum literals had quadratic loops with no look at the interrupt. The look is now in the places that such loops
share, such as resolving a type or closing a definition.

CREATE VIEW searched all tokens for each name. It now bisects, and a definition may have 100,000 tokens (54000).

A wrong turn: the look was first put where DDL finds an object. Some callers take any failure there for "not a table", so a
cancelled COPY gave 42809. The simulator's `--sql 44` found that.
