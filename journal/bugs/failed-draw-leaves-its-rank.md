# A lazy draw that failed left its rank behind, and the retry ended the node

Area: fast-paths. Kind: stop. Outcome: fixed.

A tester let a draw time out behind a row's holder, rolled back to a savepoint and tried again. The node aborted. Milder forms were a needless 40001, and a `nextval` below one that another session had already got.

**Cause.** SQL and the shard each inferred whether the transaction had a rank. The shard went on sharing after the request for turns had failed, so an unrelated draw got a rank, or an early value, of which SQL knew nothing. An assertion on the shard compared the two.

**Fix.** A request for turns speaks only for the very next request, and the reply to a draw says whether it got the rank. `misfits.rs` checks each request before it starts, and a slip fails only that transaction, with XX000 and a line in the log.

**Tests.** `a_draw_that_times_out_leaves_no_rank_behind` in the cluster tests, and the scenario `a_commit_without_its_turn_or_its_lock_fails_alone`.

**Cost.** One more round trip when a lazy draw finds the dispenser empty.
