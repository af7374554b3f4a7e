# width_bucket, DISTINCT aggregates and the order of jsonb ignored an ICU collation

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/icu_collation_is_ignored.py`. The guess was right: the binder did not give them sort
keys. A DISTINCT aggregate now sorts by them, and in a database whose default collation is ICU's a `jsonb` is
ordered by a copy with keys for its strings. `width_bucket` is a refusal: it gets 0A000, like anything else
that orders an array by such a collation.

Tests: `crates/sql/pgwire/tests/scenarios/alone/collated-arguments.txt`, which failed on `01ec486`, and
`crates/sql/pgwire/tests/protocol/sessions.rs`.

The test of the protocol was run against a cluster of `01ec486`, and failed there.
