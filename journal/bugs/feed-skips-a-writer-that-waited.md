# The feed skipped a writer that waited while its table was published

Area: feed. Kind: loss. Outcome: fixed.

A tester found that an increment which waited for a row, while `ALTER PUBLICATION ... ADD TABLE` committed, was never sent, though the holder's earlier change was. An insert that waited for a deleter, and a deferred or lazy increment, were skipped in the same way.

**Cause.** A change of publications waits for no writer, and these writers asked whether their table was followed before they had the row.

**Fix.** An increment asks again after its wait. For a write that is only assumed, the answer is a premise about the definitions, so the request runs again.
A deferred or lazy increment compares at its commit, and gets 40001. A shard answers the announcement of DDL only once its commits that went by the old definitions have their timestamps, so no sharer of their rows can come first by the new ones.

A table lock for increments, which DDL on publications would close, was simpler. But a row's holder that alters a publication would then deadlock with its own waiters.

**Tests.** `feed::waiters` in the cluster tests. None reaches the delayed answer, which closes a window of one round trip that was found by reading.

**Cost.** Only in a database that has a slot: two more look-ups for an increment, and a last increment after a wait no longer shares its row.
