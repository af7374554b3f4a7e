# A parameter that stood for two columns was cut to the type of the first

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/parameter_of_two_types.py`. `SET a_date = $1, a_timestamp = $1` stored midnight.

The guess was right. The binder now follows PostgreSQL's order: RETURNING, then all of SET's expressions, and
only then their casts, so that two types meet in 42P08. ON CONFLICT and MERGE share that code. In an IN list
the parameter no longer takes its type from one column to the next.

Test: `crates/sql/pgwire/tests/protocol/portals.rs`, against PostgreSQL too.

The test of the protocol was run against a cluster of `01ec486`, and failed there.
