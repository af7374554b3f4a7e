# A value was committed that could never be read again

Area: statements. Kind: loss. Outcome: fixed.

Shown by `statements/value_is_stored_but_unreadable.py`. A large `jsonb`, or an array whose last subscript was
past 2147483647, gave XX001 to every reader.

Stored values were read by the parsers of input, under limits that the writer had not checked. A stored
`jsonb` or array now meets no limit on size when it is read, which also brings back those that `01ec486`
wrote. `||` checks its bounds. And `Table::encode_row` reads each parsed kind of field back before it is
stored, and fails with 54000 if it can't, so no other type can go the same way. A sibling: a cancel in the
middle of reading a `jsonb` was reported as XX001.

Tests: `crates/sql/pgwire/tests/protocol/inputs.rs`, and
`crates/sql/pgwire/tests/scenarios/alone/columns-and-domains.txt`. Cost: writing a row parses its documents,
arrays and ranges once more.

The test of the protocol was run against a cluster of `01ec486`, and failed there.
