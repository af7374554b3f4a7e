# Advancing a slot hid that its consumer had lost commits

Area: feed. Kind: loss. Outcome: fixed.

An independent test of [an earlier fix](consumer-skipped-commits-after-an-accepted-loss.md) read it in the code, and real processes showed it. After `accept-loss`, a consumer called
`pg_replication_slot_advance` with its own position and then streamed from there. It skipped a new commit, with no error.

**Cause.** A slot that had moved past the stream's old end counted as one whose consumer had read the new commits.

**Fix.** How far a slot was advanced is noted, and up to there its next start is still checked (`sql/feed/src/fork.rs`).

| Option | |
|---|---|
| Refuse the advance | That would stop every consumer that peeks and then advances, even if nothing was lost. |
| Check the next start wherever the slot is | That would refuse one that has rightly taken the new commits with `pg_logical_slot_get_changes`. |
| **Note the advance** | Only the start of a stream can fail. |

**Test.** `feed::forks::only_a_consumer_that_has_lost_commits_is_refused`.

**Cost.** Each advance locks one more row. A consumer that was rightly advanced after `accept-loss`, and names that position in its first stream since, looks the same and is refused too.
One that names no position is not checked, as before.
