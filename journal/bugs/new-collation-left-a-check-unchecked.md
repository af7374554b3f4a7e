# An ALTER TYPE that changed only the collation did not check a CHECK again

Area: statements. Kind: wrong. Outcome: fixed.

Listed without a script. Reproduced. Checks were evaluated only by a rewrite. Without one, those that read the
column are now validated by a scan, as in PostgreSQL, which is what it costs.

Test: `crates/sql/pgwire/tests/scenarios/alone/constraints-after-ddl.txt`. It was played against `01ec486`,
and failed there.
