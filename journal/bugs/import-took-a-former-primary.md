# An import took a former primary for the one that takes writes

Area: moving. Kind: loss. Outcome: fixed.

A tester listed a former primary, fenced by `default_transaction_read_only`, before the live one, with `target_session_attrs=read-write`. The cutover succeeded, and 50 of 150 commits were missing. No release had this.

**Cause.** So as not to lock a cutover out of the database that it had closed, the driver's test had been replaced by "not in recovery".

**Fix.** A host must pass the driver's test, or bear the notes of a move that has closed it. A plain import, which closes nothing, insists on the test, and a cutover repeats it just before it closes the source. `go-back --accept-loss` no longer needs a host of tidepool's to answer.

Tests: `way_back::a_url_that_asks_for_read_write_passes_over_a_former_primary` and `a_return_that_accepts_a_loss_needs_no_host_that_takes_writes`.
