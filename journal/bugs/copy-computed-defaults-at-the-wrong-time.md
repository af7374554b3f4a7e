# COPY's WHERE ran before the defaults, and a volatile default missed the earlier rows

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/copy_defaults.py`. Defaults are now filled in before the condition. A COPY goes row by
row if a default, a check, a domain or its condition calls a volatile function other than `nextval`, since the
bulk path keeps rows aside.

Test: `crates/sql/pgwire/tests/protocol/inputs.rs`, against PostgreSQL too. Cost: such a COPY is as slow as
one into a table with triggers.

The test of the protocol was run against a cluster of `01ec486`, and failed there.
