# A later error in a pipeline undid a completed DISCARD ALL

Area: statements. Kind: promise. Outcome: fixed.

Shown by `statements/pipeline_undoes_what_runs_alone.py`. A statement that "cannot run inside a transaction
block" waited for the Sync like any other. It now commits before it is reported complete
(`Parsed::runs_alone`).

Test: `crates/sql/pgwire/tests/protocol/portals.rs`, against PostgreSQL too. DROP INDEX CONCURRENTLY is not in
it, since PostgreSQL 15 itself undoes the end of that one.

The test of the protocol was run against a cluster of `01ec486`, and failed there.
