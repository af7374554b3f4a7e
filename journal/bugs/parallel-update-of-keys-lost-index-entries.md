# A parallel UPDATE of primary keys lost index entries

Area: large-transactions. Kind: loss. Outcome: fixed.

Found by a tester, with no fault: `UPDATE t SET id = id - 256` committed, and a plain index had 2,445 of 2,700 rows.

**Cause.** One piece took a row from its key, and the next gave that key to another row with the same indexed value. So both wrote one entry, blindly, relying on the row's lock.
But a piece lands in several batches, and a row's intent is no lock against its own writer. The second worker passed it, and its entry landed before the first's deletion.
A key's intents count in the order in which they land.

**Fix.** A delegate failed only if it met the write of a later piece. Now it fails at any open piece of another delegate, and the leader does its piece again.
Every blind write is made under the lock of its row's key, or for a key that is new. So two pieces with one blind key meet at a lock, and the second goes on only if
the first has landed in full, or is its own delegate's, whose batches keep their order.

**Not chosen.** Ordering intents by step changes how stored pages and archives are read, and 0.6 would read them the old way. Refusing workers by a statement's shape
needs a list of shapes, and slows every change of keys, though most meet nowhere.

**Test.** `no_piece_overtakes_the_blind_write_of_another_worker` in `txn/tests/spilling/delegates.rs`, which lost the entry before the fix.

**Cost.** Statements whose nearby pieces share keys fall back to the leader more often. With 60,000 rows on three nodes, in a development build on a busy machine, three runs each:

| Statement | Before, s | After, s |
|---|---|---|
| `SET a = a + 1` | 0.72 to 0.84 | 0.76 to 0.88 |
| `SET id = id - 1`, which fell back already | 2.7 to 3.0 | 2.8 to 3.1 |
| `SET id = id - 5000` | 1.9 to 2.1 | 3.0 to 3.1 |
| UPDATE FROM, a tenth of whose rows repeat | 1.2 to 1.3 | 1.3 to 1.6 |
| ON CONFLICT DO NOTHING, the same | 1.6 to 1.9 | 1.5 to 1.8 |
