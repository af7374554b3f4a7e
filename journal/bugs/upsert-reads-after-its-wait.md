# An INSERT's subquery sees what was committed while the INSERT waited

Area: snapshots. Kind: wrong. Outcome: left.

Newly found, by the final audit. An upsert waits for its row, and a subquery in DO UPDATE then reads another row as the
holder left it. PostgreSQL's reads it as it was when the statement began. All its reads still share one snapshot, so the
outcome is that of a statement which arrived later; no torn read was shown.

The likely cause, read and not proved: `plan/moment.rs` lets a statement put off its snapshot if it does not write before
it reads, but counts only a WITH query as such a write, and not an INSERT whose only scans are in subqueries.

`tests/known-issues/snapshots/upsert_reads_after_its_wait.py` shows it, and passes on PostgreSQL 15.
