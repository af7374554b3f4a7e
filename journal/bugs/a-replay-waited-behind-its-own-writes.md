# A replay waited behind its own writes

Area: stalls. Kind: promise. Outcome: fixed.

We found it while tracing a node's death at the peak. The replay had sent everything within half a second, and the cluster stayed closed for up to 1.5 s more.

**Cause.** A replayed write made its page due in 250 ms, even if the page had it already. Nearly every page of the accounts was then written at once, and the stores' page threads spent a second on those while the reads of the lost pages waited.
Survivors also replayed all their commits above the watermark, which was about 1.5 s behind on those machines: a million writes, where a quarter would do.

**Fix.** A survivor replays only the commits that it has not seen installed, whatever the watermark (`commit.rs`). A page that has been written since it was loaded stays clean if it has the change (`execute.rs`, and the model `ghosts`).
The cluster writes at most 8,192 replayed pages at a time (`checkpoint.rs`). On 24 nodes a death then closed the cluster for 0.49 s in place of 0.95, with 270,000 writes replayed in place of 970,000. On 12 nodes with three stores, whose reads set the time, it gained nothing.
After a very large replay on many shards, the logs are trimmed a little later.

Tests: the scenarios `it_holds_for_a_write_that_the_watermark_has_yet_to_pass`, `a_survivors_page_is_not_written_again_for_a_change_that_it_has` and `replayed_pages_are_written_a_few_at_a_time`. [The measurements](../changes-of-members-at-the-peak.md).
