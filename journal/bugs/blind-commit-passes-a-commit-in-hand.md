# A blind COMMIT could pass a commit that had entered the row before it

Area: locks. Kind: promise. Outcome: fixed.

Found by comparing the guarantees with an earlier release's. They had said of two increments that "the second commits after the first", and early entry had added an exception.

**Cause.** An open transaction that entered behind commits in hand asked whether those were stamped before any request but its own commit.

**Fix.** It asks as soon as it has entered, and its commit waits for the answer too (`node/src/transactions/handover.rs`).

**Test.** `a_holder_behind_a_sharer_commits_only_once_that_is_stamped`, in `node/tests/scenarios/handed_rows.rs`.
