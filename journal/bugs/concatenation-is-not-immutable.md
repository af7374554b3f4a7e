# An index on `text || date` was accepted, though its keys depend on DateStyle

Area: moving. Kind: wrong. Outcome: fixed.

Newly found, by comparing what each server admits in an index. `||` with an operand of any type was immutable, and so were the casts to and from `citext`. But a date, an interval or an enum's label
prints according to settings or later DDL, so such an index or generated column could disagree with its row.

`||` now has the volatility of the cast that it makes, and `citext` casts as `text` does.

Test: `immutable.sql`, against PostgreSQL.
