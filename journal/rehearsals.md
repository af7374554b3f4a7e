# Rehearsing a transaction, so that any spelling can join a chain

**Problem.** Chains were quick for `UPDATE ... SET balance = balance + $1 WHERE id = $2 RETURNING`, which is how
`benchmarks/ledger` writes it. We wrote the same transfer in the other ways that we have seen in ledgers, and most fell
off a cliff as soon as one account was in every transfer. With only the usual 6% of fees, two still had a p99 over 150 ms.
There were two causes. A lock that comes before its `UPDATE` has no forecast, so each link of the chain costs the rest
of the transaction. And a statement that reads the row at a snapshot before it locks it can't follow at all.

| Option | Verdict |
|---|---|
| Work out forecasts from PL/pgSQL's text | Not built. It needs a symbolic evaluator, and stops at the first call, trigger or client's pipeline. |
| Offer the row at its `UPDATE`, and not at the commit | Not built. A link would still cost a round trip, so a row would take about 2,000 a second at best. |
| Let a statement with a snapshot follow, and have the owner check that the row is the same one | Not built. Its read still has to ask every writer in the chain whether it has committed. |
| **Run the transaction once without locks, and use what it wrote as the forecast** | Built (`compute/txn/src/transaction/rehearsal`). It needs to know nothing of the SQL. |

The second run also knows its keys, and so takes its locks *before* the reads of a join. Those are then answered from the locked
rows, with no snapshot. That was not planned, and is what mends `UPDATE ... FROM`.

Transfers a second (p99, ms), six nodes on eight cores, 96 clients, data in memory; single runs of 3 s on a busy machine, so
only the large steps count. `journal` did 15,700 (12) there. `benchmarks/spellings` has the like.

| Spelling | 6% pay a fee: before | after | All pay into one account: before | after |
|---|---|---|---|---|
| `FOR UPDATE`, compute in PL/pgSQL, write back | 15,086 (13) | 16,882 (12) | 2,262 (72) | 8,278 (18) |
| `WHERE id IN (...) FOR UPDATE` first | 8,588 (327) | 11,977 (38) | 615 (219) | 6,325 (57) |
| `UPDATE ... FROM (VALUES ...)` | 10,854 (162) | 16,086 (17) | 813 (191) | 10,395 (29) |
| `INSERT ... ON CONFLICT DO UPDATE` | not run | 18,496 (13) | not run | 11,432 (15) |
| An `UPDATE` in each part of a `WITH` | 8,726 (60) | 11,400 (15) | 787 (166) | 12,781 (12) |

The last needed no rehearsal, only that such an `UPDATE` lock its row without a snapshot, as it does when it stands alone.

**What it costs.** The SQL runs twice, and each row is read once more: about 530 µs of the nodes' CPU against 310. Only
transactions that come to a crowded row pay that.

**What went wrong on the way.**

- One run can't tell `version + 1` from `now()`, since both leave a greater number. We meant to ask the catalog for types, which
  doesn't settle `last_entry = $1`. But the two runs start from different rows, so comparing them shows how each column is written.
- At first nothing was forecast at all. The second run had a later `now()`. It now keeps the first run's.
- A hot row that gets `clock_timestamp()` or a new id can't be forecast, and stays at about 2,400 a second. Rehearsing it anyway cost a
  fifth, so a statement stops that. Replaying the first run's clock would mend it, but could stamp a later version with an earlier time.
- An independent review broke the first version in three ways. A key that comes of `random()` made a performance lock a row
  that it didn't need, out of the program's order, and others got false deadlocks. A made-up id made a loop run for minutes. And a list
  of keys held an absent one while it waited. Each now has a test in `tests/cluster/chains.rs`.
- With these spellings the simulator found an older bug (seeds 118 and 267 of `--sql`): a list of locks held a key whose row was a big
  transaction's intent while it waited for the next key, and so made deadlocks among clients that lock in order.

## What else a follower does

A second round of spellings found four more cliffs, of which three are left. The figures are as above, with one hot account.

| After it has the hot row, the transaction | Before | After | |
|---|---|---|---|
| changes an indexed column of it | 254 (1,851) | 11,645 (16) | It deletes the entry that its predecessor has yet to insert, and the two deadlocked. Such claims now share the key. |
| reads another row by its key | 1,525 (81) | the same | It waits until its predecessors are durable. |
| reads a range, as a deferred check that a transfer's legs add up does | 825 (145) | the same | |
| holds an advisory lock that all take | 451 (533) | the same | Such a lock has no chain. |

**Pins, built and taken out** (they are in `ccffa9ab`). A follower took a shared lock on a row that it read by its key, and did not wait.
That did 7,575 a second (19), and no read was stale. But an independent review showed that clients can tell: another's SKIP LOCKED passed over
a row that no one had asked to lock, open transactions got false deadlocks, and a role that could only read a table could hold up its writers.
A pin would have to yield to any other lock, and take its follower down with it.

For ranges we thought of reading at once and validating the read when all predecessors have made their claims. But a writer that comes
after the validation, and commits before the predecessors do, would be missed by a hundred transfers where PostgreSQL lets one
miss it. That needs shared locks on ranges, which pages don't have.
