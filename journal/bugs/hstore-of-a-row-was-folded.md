# hstore of a row with a constant timestamptz was folded into a shared plan

Area: statements. Kind: wrong. Outcome: fixed.

Listed without a script. The function was marked immutable, as PostgreSQL's is, but here a plan serves
sessions with other time zones. It is now stable, so it can't be indexed. No other immutable built-in prints a
value of any type.

Test: `crates/sql/pgwire/tests/protocol/sessions.rs`.

The test of the protocol was run against a cluster of `01ec486`, and failed there.
