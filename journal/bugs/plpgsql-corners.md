# Five corners of PL/pgSQL

Area: statements. Kind: wrong. Outcome: fixed.

SELECT INTO, or a function in SQL, made an array of a table's rows without checking their domains. A handler for one
of the four names that stand for two states caught only one. `RAISE SQLSTATE '00000'` sent the client an error with
the state of success. A column called `exception` after THEN was a syntax error. And a text could not be assigned to a
variable of a row type.

**Test.** The ends of `crates/sql/pgwire/tests/scenarios/alone/return.txt` and `valid-statements.txt`.
