# A waiter whose row had moved to another partition got no error

Area: locks. Kind: wrong. Outcome: fixed.

UPDATE, DELETE, MERGE, the four row locks and a foreign key's check could answer as if they had come after the move. PostgreSQL gives 40001.

**Cause.** Such a move left the same mark as a change of key, after which a second run finds the row anew. A statement by the whole key took an empty key for a deleted row.
And one that had waited without a snapshot took that afterwards, often too late to see the row.

**Fix.** The move has a mark of its own (`txn/src/transaction/emigration.rs`), also at the key that the row had before the mover's transaction. Its error is never hidden, and a handler may catch it.
A statement that was turned away asks for that mark before its first lock.

**Tests.** `moved_rows.rs`.

**Cost.** One round trip for a waiter in a partition whose row is deleted or gets another key.
