# A second run read its query string again, after a COPY or in another encoding

Area: locks. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa`: `locks/second_run_after_a_copy_loses_its_input.py` and `locks/second_run_reads_the_query_in_another_encoding.py`.
If an increment found no row after a COPY in the same string, the session panicked, or a later COPY loaded the first one's rows. After `SET client_encoding`, 'Müller' was stored as 'MÃ¼ller'.

**Cause.** A rerun point between two statements named the start of the whole message. The earlier statements may have used up the input behind it, or changed how it is read.

**Fix.** Such a point keeps the statements as they were read, and the input's present position (`RestOfScript`, in `pgwire/src/connection.rs`).

**Cost.** One allocation for a string of several statements.

**Test.** `pgwire/tests/protocol/query_strings.rs`.
