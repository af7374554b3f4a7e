# Foreign keys stayed off after ENABLE TRIGGER ALL, and new ones began off

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/disabled_foreign_keys.py`. A table has one switch for all its keys, and the command did
not reach the partitions. ENABLE now does. DISABLE does too, except where a partition has keys of its own,
which stay enforced along with the rest. The other half is a refusal: a table whose switch is off can't get
another key at either end, by ADD CONSTRAINT, REFERENCES or ATTACH PARTITION (0A000). A switch for each key
would have changed the stored catalog.

Tests: `crates/sql/pgwire/tests/scenarios/alone/constraints-after-ddl.txt`, which failed on `01ec486`, and
`unlike/disabled-keys.txt`.
