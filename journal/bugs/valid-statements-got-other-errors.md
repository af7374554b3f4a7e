# Some valid statements got an error other than 0A000

Area: statements. Kind: promise. Outcome: fixed.

Listed without a script, and all reproduced. A parameter in `ON CONFLICT (...) WHERE` was taken for one in a
definition. It now works, unless it would have to choose a partial index, which is 0A000. `OPEN c FOR EXECUTE`
did not ask the session what EXECUTE or SHOW returns. SELECT INTO is now read as CREATE TABLE AS, and so takes
parameters. COPY into a temporary table is allowed in a transaction that only reads.
`'"pg_catalog"."uuid"'::regtype` works since names have one resolver.

Arrays of a composite type with a mixed-case name worked in some twenty forms that were tried. What failed was
the array's own name, `"_Mixed"`, and for any defined type, whatever its case. It now works as a
`regtype`, which is how drivers ask, and is 0A000 elsewhere. A first fix made it a name like any other. That was
wrong: DROP TYPE then took the element, and a view that used the name did not keep its type from being dropped.

Tests: `crates/sql/pgwire/tests/scenarios/alone/valid-statements.txt`, which failed on `01ec486`, the end of
`unlike/refusals.txt`, and `crates/sql/pgwire/tests/protocol/inputs.rs`.

The test of the protocol was run against a cluster of `01ec486`, and failed there.
