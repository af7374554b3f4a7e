# An empty file passed HEADER MATCH

Area: bulk. Kind: wrong. Outcome: fixed.

Shown by `wrong/empty_file_passes_header_match.py`. A file of no bytes, as a failed download leaves, gave `COPY 0`. So a job that
empties a table and loads it committed with nothing in it.

**Cause.** The header was compared only when a line had come.

**Fix.** The end of the input, or an end marker, in the header's place counts as an empty header, as in PostgreSQL. A header that is only
skipped must now be valid in the file's encoding, as there. A mismatch names the field, and a byte order mark before the header is passed over.

**Test.** `a_file_without_a_header_does_not_match` in `crates/sql/pgwire/tests/protocol/encodings.rs`.
