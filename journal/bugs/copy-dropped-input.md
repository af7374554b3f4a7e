# COPY threw input away and reported success

Area: statements. Kind: loss. Outcome: fixed.

Shown by `statements/copy_drops_rows_silently.py`. A file whose lines end in CR was taken whole for its
header, and binary data after a trailer was ignored. Listed without a script: a last CSV line `\.` with no
newline was dropped.

`find_line_end` knew only LF, and the end of the input was faked by feeding one. It now takes the first line's
end for the file's, as PostgreSQL does, fails with 22P04 at any other, and is told when the input has ended.
Data after a binary trailer is 22P04. So a file that mixes LF and CRLF, which used to load, now fails as it
does in PostgreSQL.

Test: `crates/sql/pgwire/tests/protocol/inputs.rs`, against PostgreSQL too, with the data in pieces of one
byte and whole.

The test of the protocol was run against a cluster of `01ec486`, and failed there.
