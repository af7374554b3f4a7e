# Evictions in a row replayed ever more, until nothing committed

Area: stalls. Kind: stop. Outcome: fixed.

A study of recovery found it. One of five nodes was stopped for 450 ms every 2.5 s, and the eighth recovery replayed eight to eleven times the writes of the first.

**Cause.** Four things kept old commits in the replay.

- A replayed page held all logs back for another whole checkpoint lag, and the next recovery renewed that.
- So did any page that a newcomer changed before its first round, since it knew no watermark.
- A survivor vouched only for the era that had just ended.
- Former members' logs were retired only once the newest epoch's start was saved, which epochs in a row put off for ever.

**Fix.** [Each in turn](../evictions-in-a-row.md).

**Test.** `evictions_in_a_row.rs` among the node's scenarios. The simulator's rule `replay` catches `replayed_page_waits`. `benchmarks/run evictions-in-a-row --shape 5x1` measures it.
