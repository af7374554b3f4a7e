# A statement's later part finds rows that were committed while its first part waited

Area: fast-paths. Kind: wrong. Outcome: fixed.

`WITH credit AS (UPDATE ... WHERE id = 2) UPDATE ... WHERE id = 1` waited for row 1, and then credited an account 2 that had been opened meanwhile. `0f2cabe1` does that too.
The wait may also be an insert's, for its key, and the later row may have come to match a condition, or have taken another's key.

**Cause.** A statement that reads nothing but the rows that it locks by key could wait with no snapshot (`plan/moment.rs`). Its later parts then took the newest rows.

**Fix.** While such a statement has a lock to come, its view is wary (`txn/src/transaction/wary.rs`): the transaction only tries its locks, and takes the snapshot
before any request that may wait. The rule is where all requests pass, so it covers triggers and index entries too. With free rows it costs no message.

**Options that lost.** A snapshot before the first lock costs every transfer in this style two more round trips, and its hot rows their chains. Trying only the rows' locks, as
statements with subqueries did, left out the waits of inserts, and cost a round trip for them. It is deleted.

Two first versions fell short. One took the snapshot and then waited for an assumed insert; others' DDL during that wait made the statement run again, with a later snapshot.
It now runs again before the wait. The other kept the snapshot up to a crowded row, and halved `parts-hot`. Single runs on a busy machine now give 0.9 of the old rate there, and 1.1 for `parts`.

Of 4,000 random pairs of a statement and a holder, 9 then still ended otherwise than in PostgreSQL. In each, one part had passed over a row, and a later ON CONFLICT assumed its key free,
waited, and ran again. It now assumes nothing after such a part.

**What stays.** A transaction that has shown nothing, and joins the queue of a crowded row, runs as if it had arrived when its turn came. A rehearsed transaction always did.
`docs/connections.md` says so.

**Test.** The last cases of `together/locking-first.txt`, on PostgreSQL, in memory and on three nodes.
