# A function's output parameters were not checked against their domains

Area: statements. Kind: wrong. Outcome: fixed.

Newly found, as a sibling of the domains of row types. With several outputs the result is an anonymous row,
and one that came from a query, in SQL or by RETURN QUERY, passed no variable. `return_query` now checks its
fields.

Test: `crates/sql/pgwire/tests/scenarios/alone/columns-and-domains.txt`.
