# `go-back --accept-loss` overlooked a cluster that was still streaming

Area: moving. Kind: loss. Outcome: fixed.

A test of [an earlier fix](accept-loss-leaves-both-sides-open.md) found it: `accept_loss_overlooks_a_cluster_that_still_streams.py` and `accept_loss_closes_a_drill_and_leaves_both_sides_open.py`.
PostgreSQL was opened beside a live cluster, and lacked its later payments.

**Cause.** It asked only whether a new login succeeds, and not even that if `--from` was a restored copy.

**Fix.** Unless `--from` has the slot, it both tries a login and watches the stream.

**Cost.** Two seconds.

**Test.** `way_back::accepting_loss_overlooks_no_stream`.
