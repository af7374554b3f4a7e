# COPY FROM fails where PostgreSQL 15 leaves rows out

Area: statements. Kind: loss. Outcome: no bug.

Twelve inputs were given to both. None lost a row here. They differ in these:

| Input | PostgreSQL 15 | Here |
|---|---|---|
| Text, with `\.` at the end of a line that has data | Success, without the later rows | 22P04 |
| CSV, with a header whose quote is never closed | `COPY 0` | 22P04 |
| Text, with `\.` at the end of the header | `COPY 0` | All rows are loaded |
| Text, whose last line is `\.` with no newline | 22P04 | All rows are loaded |

To follow the first three would be to drop input and report success. Later versions of PostgreSQL refuse the first as well.

Test: `inputs::copy_fails_at_an_end_marker_within_a_line_or_a_header_that_never_ends` among the protocol's tests.
