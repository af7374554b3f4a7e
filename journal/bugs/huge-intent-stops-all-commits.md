# One huge intent made its page unwritable, and stopped all commits

Area: large-transactions. Kind: stop. Outcome: fixed.

`large-transactions/huge_intent_stops_all_commits.py`: a 16 MB row was rewritten under four savepoints. Its page was never written again, so
no log was trimmed.

**Cause.** An intent had no bound but that of a log record. And `Leaf::pack` kept room for the row that it replaced, which counted as the
page's memory.

**Fix.** An intent is at most 64 MiB, as any commit's row is, or its transaction gets 54000. A pruned leaf keeps no spare room. So a page
with one row is always under the limit once it is pruned, and one with more can be split.

**Tests.** `no_intent_is_larger_than_a_commit` in `compute/txn/tests/spilling`, which failed before the fix, and
`a_pruned_leaf_keeps_no_room_for_what_it_has_dropped` in `compute/btree/tests`.
