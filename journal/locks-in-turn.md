# Locks in turn, and plans with a way back

## A round trip for each row

**Problem.** Only a row's own lock was taken in batches. A unique key, a child or an advisory lock took round trips of its own. [Foreseen locks](foreseen-locks.md) had ended that, but with a new
invariant in the transaction: it had to give back its guesses before any wait.

**Chosen.** A statement lists the locks of its next rows only where it is sure of them. It tries them all without waiting, and gives back those from the first busy row on (`Transaction::lock_in_turn`).
That is how inserts were batched already, and the transaction keeps no new state for it. The price is that BEFORE triggers, users' functions, generated columns and policies leave a statement row by row.

The children of up to 512 parents are looked for at one snapshot. That stays true because the parents are locked, unless the transaction itself adds a child, which each action checks.

Round trips and milliseconds for 5,000 rows, on three nodes that shared four cores of a busy machine. Each is the better of two runs. The new build had assertions, and the old one had none.

| Statement | Before | With `locks_in_turn` | PostgreSQL 18 |
|---|---|---|---|
| UPDATE of a unique key of a parent | 11,788; 2,280 | 31; 125 | 31 |
| The same by workers, whose trips are not counted; of the primary key | 1,050; 1,770 | 153; 228 | 58; 51 |
| DELETE that cascades twice | 31,828; 3,632 | 177; 382 | 150 |
| UPDATE that cascades | 30,716; 4,738 | 105; 366 | 209 |
| An upsert by a second key; one that sets it; DO NOTHING | 825; 965; 849 | 105; 122; 80 | 49; 49; 33 |
| FOR UPDATE with LIMIT 4000 | 2,280; 330 | 10; 19 | 5 |
| 1,000 advisory locks | 1,000; 147 | 4; 12 | 2 |

Each row is the gain of its own part. **Left:** MERGE that changes a key, BEFORE triggers that may set one, upserts into partitions, FOR KEY SHARE, NOWAIT, and SKIP LOCKED without a LIMIT.

### Why it stayed off

Some 600 random statements ran on PostgreSQL and with the switch on and off, beside a holder of one of their rows. The switch changed no row, no error and no order of triggers. It did change which locks are held:

| What | How to see it | Cause |
|---|---|---|
| A cascade holds later children while a trigger waits, which gives a new 40P01 | An AFTER DELETE trigger of the parent waits at parent 4, for a transaction that then locks the child of parent 7 | `Agenda::actions_from` looks past the triggers that are queued between actions |
| So it does while an action waits to change a child's key | ON UPDATE CASCADE into `PRIMARY KEY (parent, id)`, beside a holder of FOR KEY SHARE on the child of parent 4 | `Broods::lock_unique_keys` drops the count of turns served, so the later children stay locked |
| A child keeps the stronger lock of a later turn | One key sets NULL, and another deletes the same child | `lock_in_turn` leaves a row alone if any served turn names it, in whatever mode |
| DO NOTHING leaves the rows that it skips locked until the commit | 2,000 rows that exist, with a `transaction_memory` of 64 kB or 1 MB. Six loads at the default did not show it | Probably a spill between the locking and `unlock_all_unused`, which gives back only what is in memory |

With the switch off, those runs also differed from PostgreSQL. [One cause](bugs/cascades-did-not-count-in-the-trigger-depth.md) is fixed. After that, 11 of 289 cascades still differed, all by a 40001 beside a writer of a child or under a stricter isolation level.
One that had passed in place of 23503 did not recur, and is taken to have had that cause.

### Mended, and on

| Fault | Remedy | Price |
|---|---|---|
| Later children held while a trigger waits | It locks ahead only as far as the next trigger, or the next check that is still to be made | Beside a parent's row trigger, children are found together, but each action takes its own locks |
| The same while an action waits for a key | An action's children and their keys are one turn. What lies beyond the last whole turn is given back | None |
| The stronger lock of a later turn | A row goes back to the strongest mode that a served turn names | None |
| DO NOTHING's skipped rows stay locked | It was the spill. A transaction now spills before it looks ahead, and `lock_in_turn` never does | None |

Reading found more ways to wait with later locks in hand, and these now go row by row: a child's BEFORE STATEMENT trigger, a cascade that may change a child's partition,
an upsert that sets a key under a condition, and a statement that calls a volatile function such as `pg_advisory_xact_lock`, or has a correlated subquery that locks.

**Turning it on would not have helped the campaign that hung.** The look ahead stopped at the first row that had changed since the snapshot, or at the first busy key, and the rest of that batch of 1,024 went singly.
After a wait behind another large write, every row has changed. It now checks such a row's conditions ahead, if they have no effects, and starts again after a setback, with a reach that follows its last success.

### What the campaign found next

With that, `everything` (seed 31337) hung again, on four starved cores and a build with assertions. This time a MERGE of 7,000 rows was active after 64 s, and a plain UPDATE of 1,500 had taken 26 s.
So we counted the trips of each large write on 2,000 rows, alone and after a wait behind another that changed them all, with no workers.

| Statement | Alone; after a wait | Cause | Remedy |
|---|---|---|---|
| MERGE | 1,390; 2,776 | Its rows were locked together only in pieces, which came only with workers. Each changed row then asked for its marks | The leader cuts pieces for itself, and a piece asks for all its marks at once |
| DELETE with a second key | 12; 1,316 | The entries of changed rows were left out | Their conditions are checked ahead |
| The same with 64 kB of memory | 1,390; 1,413 | It spilled between the rows' locks and their entries' | It no longer does |
| A change of keys with 64 kB | 4,148; 5,199 | A batch outgrew the memory, so its later locks were spilled and asked for again | Batches fit the memory |

The plain UPDATE took 14 trips, so its time went to waiting for its thread. All long statements there shared 0.2 ms a round, and on starved cores a round takes many milliseconds.
While several wait, they now get a fifth of the last round, up to 2 ms. Rounds of under 1 ms are as they were. A queue of their own for writers was not tried: half of the long statements there were writers.

Afterwards those four took 265; 525, then 12; 18, 19; 31, and 36; 48. A MERGE's first 256 rows still go singly, since pieces lock old rows before new keys.

The campaign ran three times, each on four cores that others shared.

| Build | Machine's load | Verdict | Changes of 3,500 or 7,000 keys | Longest MERGE |
|---|---|---|---|---|
| `e00529ee`, optimized | about 200 | Passed, so the seed does not settle it | None of 5 committed. One ran for 58 s, until a fault ended it | 39 s |
| Keys in turn, with assertions | about 150 | **Hung,** as above | Not recorded | Over 64 s |
| As `7db562e8`, with assertions | from 130 down to 37 | Passed | 6 of 10 committed, and none took over 3.2 s | 6.6 s |

The last run had the quietest machine, so the counts of trips are the better evidence. What the background's share gains by itself was not measured.

## The first few rows of an order

**Problem.** `ORDER BY made DESC LIMIT 20` walked an index through 300,000 rows for a rare amount, and a GIN index fetched every match of a common value.

| Option | Verdict |
|---|---|
| Better estimates | No sample tells where in the order the matches lie. |
| The scan changes course by itself | It would have to go on after the rows that it has given, ties included, and would not help a join. |
| Take turns, with allowances that grow | Never much worse than the better plan, but the second could then have no workers. |
| **Hold the few rows back, and start again with the other plan once an allowance is spent** | Chosen. It counts page operations, so it does not depend on the machine's load. |

An allowance of twice the walk's expected cost left a search of 300,000 rows at 3.3 times a plain scan. Where the other plan is such a scan, the allowance is now that scan's time alone: 1.5 times.

## The worst of the benchmark `queries`

It now has 100 more statements, with parameters, lists, negations and batches. Each time is of one EXPLAIN ANALYZE at 300,000 rows, on three nodes of a busy machine.

| Kind | Cause | Before; after, in ms |
|---|---|---|
| `NOT id IS DISTINCT FROM $1` | It gave no key. It now implies `id = $1 OR id IS NULL`, which needs no trust in NOT NULL at an old snapshot | 164; 0.9 |
| `source = 7 OR target = 7` beside a correlated subquery | The subquery's filter stood above each choice, which then did not count as a scan by key | 20; 4.9 |
| The same OR, joined to partitions | One row of the sample stood for 149, so workers read all partitions | 22; 5 to 9 |
| `OFFSET 20000` | Every row was fetched | 45; 4.6 |

**The goal of no more than 5 of 217 over three times PostgreSQL's time is far off.** In one run each, on cores that others overloaded, it was 42 before and 29 after, and of the new hundred 45 and 50.
That is mostly noise. Over ten times were 14 and 9 of all 317. One of those, `generated: 4136`, took 212 ms in that run and 3 to 6 ms in nine later ones, and was not traced.

Start with the probes into partitions: each costs about 9 µs, where PostgreSQL needs under 1, and a join makes 13 for each row.
