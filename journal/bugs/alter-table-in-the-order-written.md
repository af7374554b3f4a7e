# One ALTER TABLE could not add a foreign key before the key that it refers to

Area: statements. Kind: promise. Outcome: fixed.

PostgreSQL sets NOT NULL first, then makes keys, and then the other constraints, whatever the order written. Now so
does `pass`. `USING NULL` was taken for text, and failed too.

**Test.** The end of `crates/sql/pgwire/tests/scenarios/alone/valid-statements.txt`.
