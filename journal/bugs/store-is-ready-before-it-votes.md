# A restarted store said that it was ready before it was a voter again

Area: stores. Kind: stop. Outcome: fixed.

`control::links_can_be_encrypted...` had failed once under load, and was taken for a needless eviction. Beside 16 busy loops on four cores it failed in 5 of 57 runs, and no one was evicted.
It restarts store 1, waits until that is ready, and kills store 0. The voters were still only 0 and 2, so the cluster stopped until store 0 was back. A rolling restart could do the same.

**Cause.** Readiness went by Raft's metrics, which list no voters until Raft has taken its first step. No list then lacked the store.

**Fix.** It goes by the recovered log as well, and so does the status's list of voters. A sibling was found by reading: a leader could take out a voter that had restarted while the leader asked the others about it.

**Test.** `a_voter_that_was_taken_out_is_at_no_moment_ready...` in raft's `voters.rs`, which looks after every step.
