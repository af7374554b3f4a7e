# The audit trail lost records while their statements went on

Area: access. Kind: security. Outcome: fixed.

Found by the review of `69d893fa`: `access/stalled_log_lets_audited_reads_pass.py` and `access/large_record_drops_other_records.py`.
With a stalled log, 100 of 100 audited reads were answered and never recorded. With a healthy one, any role's statement of 20 MB displaced others' lines.

**Cause.** The log's writer dropped any line beyond 16 MiB of backlog, and whatever the disk refused.

**Fix.** It drops no line of the audit, and tries a refused write again. A recorded statement waits until its line is written, for 10 s at most, and then fails with 58030.
See [the design](../audit-fails-closed.md).

**Cost.** Audited statements stop while their node's log does.

**Test.** `a_full_log_fails_only_the_statements_that_must_be_recorded` and `a_read_waits_for_a_stalled_log_and_no_long_line_displaces_its_record` in `cluster/audit_trail.rs`.
