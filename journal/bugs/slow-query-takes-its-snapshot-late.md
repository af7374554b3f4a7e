# A query that came to its table late saw what was committed since it began

Area: snapshots. Kind: security. Outcome: fixed.

Newly found, as a sibling of `snapshot_is_younger_than_the_plan`. `SELECT random() UNION ALL SELECT ... FROM t` gave its first row with no snapshot. Its client could
then wait for as long as it liked, with a suspended portal or by not reading, and got rows that were written later, even after a REVOKE. So could a query that
computed for long before its first read.

**Cause.** The snapshot was put off until the first read, however late that came.

**Fix.** A statement that may yet read takes its snapshot before it gives a row, and after 1,024 steps of work (`plan/moment.rs`).

**Cost.** One round trip for a query that could have read a table, or calls a function that could, and has not by its first row.

**Test.** `a_query_that_comes_to_its_table_late_reads_it_as_it_was_at_the_start` in `cluster/snapshots.rs`.
