# A request was told to retry after it had made a slot or built an index

Area: sessions. Kind: promise. Outcome: fixed.

A tester paused a node while it made slots, and got 57P03 for slots that were there. And beside a temporary table, a pipeline that had built an index concurrently still ended in 57014.

**Cause.** The slot was read once more between its commit and the note that the request had committed. The note for an index was left to the commit if the catalog "had changes", which any temporary object made true.

**Fix.** The slot's note comes right after its commit. For an index, only the transaction's own DDL counts.

**Test.** `nor_is_one_that_has_built_an_index_beside_a_temporary_table`. The slot has none, since its window is one read on a node that is being evicted. It costs nothing.
