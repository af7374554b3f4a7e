# A sequence gave out values again after ALTER SEQUENCE OWNED BY was rolled back

Area: statements. Kind: wrong. Outcome: fixed.

Listed without a script. Reproduced, also for SET GENERATED. Every ALTER moved the counter to a new tree,
which a rollback drops. PostgreSQL does that only for options that change what is drawn, and so does
`reconfigure_sequence` now.

Test: `crates/sql/pgwire/tests/scenarios/alone/constraints-after-ddl.txt`. It was played against `01ec486`,
and failed there.
