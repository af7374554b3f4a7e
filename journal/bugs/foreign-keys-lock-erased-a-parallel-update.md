# A foreign key's lock erased its transaction's own parallel UPDATE

Area: large-transactions. Kind: loss. Outcome: fixed.

A tester's month-end batch inserted entries, updated 50,000 of their accounts and inserted more, in one transaction. Only 256 of the updates were committed. It needed no fault and no other client.

**Cause.** The lock had brought an earlier intent of the account back into its slot, so the slot counted as having all that was spilled of that key. Such locks stay in memory while delegates write.
When there were so many that they were spilled too, the slot's intent was whole, and replaced the delegate's.

**Fix.** No slot counts as whole once delegates begin. A later lock that writes brings all intents back, as before.

Test: `parallel_writes::foreign_keys_locks_that_are_spilled_late_do_not_replace_the_workers_writes`.
