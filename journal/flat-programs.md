# Flat programs, in one envelope

**The problem.** A transfer that is sent a statement at a time (`orm`) took 700,000 instructions on four nodes, and no function had more than 2% of them.
A version that was compiled by hand, with no errors, timeouts or statistics, took 472,000.

**How we knew where.** Callgrind's tree, with generic functions kept apart (`VALGRIND_OPTS=--demangle=no`). The connections' tasks had 322,000 of the 698,000.
Of those, 43,000 only prefetched, about 70,000 were the protocol and the session, and about 80,000 were operators and values.

## The options

| | For | Against |
|---|---|---|
| A lane from the socket to the transaction, beside the session | The bound above | Every rule of the session would be written twice |
| Calling the operators' own steps without their tree | No rule moves | It keeps their slots, budget and resumable evaluation, which is half of their cost |
| **A flat program in place of the operators, and a cheaper envelope for all** | One place for each rule. PL/pgSQL and simple queries get it unasked. | The envelope's layers stay |

A flat program (`query/src/plan/flat.rs`) is chosen when a statement is planned, and runs inside `Plan::run`, after the host has admitted it.
The lock on one row and DO NOTHING became functions that it shares with the operators. If a lock turns out to need a snapshot, the operators go on from there, and do not try again.

## What it gained

Thousands of instructions for each transaction, on four nodes. "Connections" counts the connections' tasks with all that they call. It leaves out the ticks, which valgrind inflates.
The start is the commit before this round, so the totals hold other changes too. The last column is this switch alone, on one build.

| | All, before | All, after | Connections, before | Connections, after | Connections, switch off and on |
|---|---|---|---|---|---|
| `orm` | 754 | 620 | 341 | 230 | 266, 231 |
| A read by key | 59 | 47 | 38 | 28 | 34, 29 (one node) |
| `journal` | 560 | 500 | 215 | 167 | 188, 168 |
| `payday` | 333 | 316 | 109 | 93 | 93, 93 |
| `payday-interactive` | 421 | 384 | 162 | 128 | |
| `tpcb` | 522 | 466 | 201 | 152 | |
| `sysbench` (after: on a busy machine) | 4,960 | 4,427 | 2,800 | 2,450 | |

**The goals, 350 for `orm` and 15 for a read by key, were missed.** The start's counts of `orm` and `journal` come from runs that the harness marked as failed, probably for a demotion under valgrind.

- **Footprints** were 43 of `orm`. They are now kept only while a dozen connections or more take turns. Without them, `payday` with 360 clients lost a tenth of its rate, and `orm` with 12 lost nothing. The threshold has not been timed on a quiet machine.
- **Values and the envelope** gave about 10 more: small numbers are read, cast and written without the general form, and an update that only sets fields copies the others' bytes.
- **Other spellings,** on one node, in connections: a prepared `SELECT 1` went from 22.5 to 19.5, `tpcb` in simple queries from 222 to 203 and unnamed from 235 to 212. A transfer by JDBC went from 371 to 292, and by psycopg from 320 to 255, or unprepared from 349 to 285.

On a quiet 32-core machine, with 24 nodes and 200,000 accounts, three runs of 5 s each, again with the round's other changes:

| | Thousands a second, before | After | User µs, before | After |
|---|---|---|---|---|
| `orm`, 120 clients | 14.9–15.8 | 15.9–16.1 | 760–789 | 689–701 |
| `journal`, 480 | 40.3–42.1 | 41.0–43.0 | 351–366 | 313–335 |
| `payday`, 1,080 | 104–112 | 107–111 | 130–136 | 131–137 |
| `payday-interactive`, 288 | 34.6–35.0 | 33.8–35.0 | 294–307 | 293–300 |

Only `orm` is faster beyond the noise. The kernel takes another 590 µs of it, as before.

## Attempts to break it

Someone who did not write it compared the switch on and off: 80,000 generated requests over 290 random schemas, 130 statements with their audit records and statistics, 3,300 interleavings with their waits,
and 70,000 searches beside unique keys that moved. That found [one bug](bugs/trigger-drops-a-flat-programs-table.md). It did not try faults of nodes, the feed's events or crowded chains.

## What we guessed wrongly

- A profile of the quick build misleads, because nothing is inlined there.
- Trimming the envelope gave far less than its share promised: it has no large part.
- 18% fewer instructions gave 11% less user time, and 5% more transactions.

## Where the rest is

Of `orm`'s 620, the connections have 230: calls of the engine 55, `txn` 44, `pgwire` 26, `query` 22, `session` 21, `types` 8 and the catalog 7. The envelope is 6.7 a statement.
The rest is below `Transaction`: the event loop and its rounds about 186, the links 69, and ticks 60. By crate, the whole has `node` 77, `server` 71, tokio 66, `cache` 50, and `memcpy` 45, mostly for large message enums.

Of a read's 29, `Transaction` and below take 17, in six or seven calls of `Hub::input`: 2 to begin, 9 to read, 4.7 to end, and 1.5 to confirm. The flat program takes 1.3. **Start there:** one call for a read that stands alone.

Two thirds of `sysbench` are ranges, which are scanned, sorted and sent by the operators. These are not flat either: upserts, partitioned tables, statement triggers, policies on writes, reads that an index covers, and cursors.
