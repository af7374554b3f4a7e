# The audit trail and the statistics told of dry runs

Area: fast-paths. Kind: wrong. Outcome: fixed.

A tester found it in an unreleased build. The trail had statements with made-up ids, and `n_tup_ins` was doubled.

**Cause.** Both took every run for a real one, and the trail dropped only lines that it had already.

**Fix.** A dry run has no records and counts no writes. The next run does not count again those from before it. Scans still count in each run.

**Test.** `ranked_draws::a_made_up_id_leads_to_no_wait_no_record_and_no_count`.
