# COPY could commit on the first byte of a Sync

Area: statements. Kind: wrong. Outcome: fixed.

Listed without a script. A load may commit by itself if a Sync follows, and the connection looked only for the
letter S. It now wants the whole message.

Test: `crates/sql/pgwire/tests/protocol/inputs.rs`.

The test of the protocol was run against a cluster of `01ec486`, and failed there.
