# A cutover or a return left both sides closed

Area: moving. Kind: stop. Outcome: fixed.

Found by the review of `69d893fa`: `moving/go_back_fails_beside_another_database.py`, `moving/cutover_outlasts_the_senders_timeout.py`, `moving/import_becomes_the_sources_synchronous_standby.py`.
`go-back` failed whenever another database with a slot was busy. A cutover began again for ever, if its pause outlasted `wal_sender_timeout` or the source counted it as a synchronous standby.

**Cause.** The position that `go-back` watched is the whole cluster's. The import did not answer the source during the pause, and never looked at `synchronous_standby_names`. Neither command undid its closing.

**Fix.** `go-back` watches the last commit that PostgreSQL has applied. The import answers from a thread, refuses a `*` among the standbys, and closes the source at most three times.
After a failure or a signal, and in the next run after a kill, each opens the side that it closed.

**Test.** `cluster/way_back.rs::another_databases_commits_do_not_stop_a_return`, `cluster/way_back.rs::a_return_that_is_stopped_opens_tidepool_as_it_was`, `cluster/import_proofs.rs::a_cutover_that_is_stopped_does_not_leave_the_source_closed`, `cluster/import_proofs.rs::a_pause_may_outlast_the_sources_patience_with_a_silent_reader`, `cluster/import_proofs.rs::an_import_is_no_synchronous_standby`.

**Cost.** A source with `*` must name its standbys first.
