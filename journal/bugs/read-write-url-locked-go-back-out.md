# With `target_session_attrs=read-write`, a cutover and `go-back` locked themselves out

Area: moving. Kind: stop. Outcome: fixed.

A tester gave `go-back` the URL that paired sites need. It made tidepool read-only, and the driver then refused its next connection for that reason. Both databases stayed closed. A cutover failed in the same way.

**Cause.** The driver tests `transaction_read_only`, which those commands turn on. Besides, `pg_dump` and the stream of changes went to the URL's first host, even if that was a standby.

**Fix.** The parameter chooses hosts once, at the start: those that answer and are not in recovery. All connections of the run use just those.

Test: `way_back::urls_that_ask_for_read_write_lock_no_command_out`.
