# Files and clients in Windows-1252 or Latin-1 were refused

Area: bulk. Kind: promise. Outcome: fixed.

Shown by `wrong/windows_bank_file_is_refused.py`. Banks and spreadsheets write such files, and COPY, `convert_from` and `client_encoding` knew only UTF8.

**Fix.** `types/src/format/encoding.rs` has PostgreSQL's 27 encodings of one byte, with tables that it takes from `encoding_rs` on first use. That library
follows the web's standard, so calling it directly would be wrong: its Latin-1 is Windows-1252, it reads unassigned bytes as control
characters, and three bytes of KOI8-U and Windows-1255 differ. Encodings of several bytes stay refused, since the web's tables for them are
not PostgreSQL's, and some can hold a backslash as a second byte.

**Cost.** For a client in UTF8, a comparison for each message and each value.

**Test.** `crates/sql/pgwire/tests/protocol/encodings.rs` compares every byte of each encoding with PostgreSQL, and the first 9,700 characters the other way.
