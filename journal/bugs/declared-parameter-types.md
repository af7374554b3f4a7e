# PREPARE's declared types rounded, and a declared domain was not checked

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/declared_parameter_types.py`. `run_prepare` kept the modifiers, which PostgreSQL ignores,
and now drops them. A Parse that names a domain's oid got the base type. That half is a refusal: it is now
0A000, as PREPARE already was. A cast to the domain in the statement works.

Tests: the end of `crates/sql/pgwire/tests/scenarios/alone/order-of-effects.txt`, which failed on `01ec486`,
and `crates/sql/pgwire/tests/protocol/portals.rs`.

The test of the protocol was run against a cluster of `01ec486`, and failed there.
