# Audit of rehearsals, surviving transactions, merges and restores

Made by someone who had written none of the database, on release builds (without link-time optimization) of `14ae2b3`, `ccffa9a`,
`30039c8`, `56538da` and `40cb7e0`. It follows [the audit of shards and chains](shards-and-chains.md).

**No run lost a commit, showed wrong books, or crashed a process. [One campaign failed](#the-campaign-that-failed):** a client hung. Attacks by
hand found [false deadlocks, a hang and wrong answers of SKIP LOCKED](#findings). All those are fixed. [Much was not tested](#not-tested), peak load above all.

## The promises

[The first twelve](2027-01-01.md#the-promises), [those of the release](release.md#the-promises) and
[those of chains](shards-and-chains.md#the-promises) were checked as before, but for the bounds on waits. These are new:

| Promise | What is demanded | How |
|---|---|---|
| A rehearsal can't be seen, however a posting is spelled | All that is demanded of postings, in the five ways of `benchmarks/spellings` | `--spellings` |
| An eviction rolls back only that node's transactions | Clients hold contended locks for seconds, past savepoints, and write back what they computed. No update is lost. Other nodes' errors are counted. | `--spellings` |
| A chain keeps its indexes right | Hot balances are indexed, and `tidepool check` compares | `--indexed-balances` |
| A backup outlives nodes and its own restart, and a restore has every commit | The restored books pass every check. Victims are killed during or just after the restore. | `--backup` |
| Stores are added under load | A store, a node and the command die meanwhile | `add-stores` |
| The time of day decides nothing | Each process's jumps by up to 400 days, every few seconds | by hand |
| SKIP LOCKED takes the lowest free job | Also one that is inserted behind the head, among retired leaves | by hand |
| Merged and hollow leaves lose no row, and bring none back | Each client knows exactly what its scans and lookups must show | by hand |
| Transaction ids are ordered; exclusion constraints, advisory locks and imported snapshots hold | An outbox that is read by `xmin` misses nothing | by hand |
| An id that is drawn early is in its row's order | The last blind writer of a row has its highest id | by hand, no faults |

`scripts/audit` repeats those with a flag. The scripts of the others were not kept.

## The runs

The machine was shared, with a load of 25 to 90 on 32 cores. On `56538da`:

| Campaign | Nodes | Faults | Operations | Transfers | Postings | Result |
|---|---|---|---|---|---|---|
| Spellings, all hot, indexed, 1 MiB of cache | 4 | 45 | 461,507 | 86,665 | 22,492 | kept |
| Sweeps, schema changes, clock jumps, backup and restore | 4 | 24 | 132,442 | 19,545 | 27,250 | kept |
| Stores added, backup and restore | 4 | 12 | 69,971 | 11,990 | 21,627 | kept |
| Fast path, two threads, relay always | 6 | 24 | 391,751 | 125,103 | 32,304 | kept |
| `pages`, sweeps | 4 | 36 | 318,739 | 30,266 | 9,931 | kept |
| `operations`, schema changes | 4 | 36 | 493,306 | 42,457 | 13,929 | kept |
| Full and damaged disks | 4 | 14 | 214,802 | 31,303 | 36,355 | **failed** |

Operations include those that were refused at once. The first, third and fourth had no error on a node that was not hit. In the third and fourth,
a death or pause of one node made others wait 1.5 to 2.5 s. Behind sweeps and schema changes, on the earlier commits, waits reached 22 s. Campaigns on
those commits kept every promise through over 140 faults. **After the last fix** (`40cb7e0`), the failed campaign and the first three (without clock jumps) were repeated with their seeds,
loads and limits. They kept every promise, through 95 faults and 662,135 operations.

**With `pgbench`** and the benchmarks' own scripts (`30039c8`, 8 nodes, 256 or 384 clients), six runs had every style and spelling, also hot, through 36 kills, pauses and
restarts. They stored 3,169,024 transfers, at up to 16,600 a second, or 43,700 as `touched`. The books were right. The number stored lay between those acknowledged and those that were also
in doubt; single requests were not matched. There were 14 deadlocks, all in the two runs that mixed `listed` with styles that lock in another order.

**By hand, through faults:** 136,792 jobs through 11 faults, of which none was passed over or taken twice (15 left the queue unacknowledged, beside 58 requests in doubt); 57,000
retirements and 2.5 million writes to hollow leaves through 49 faults, the last 19 on `30039c8`; ids, exclusion and advisory locks through 9. In the membership's scenarios, 749 lasting patterns of cut links all
settled. Two of them kept two nodes where three could have served.

**On separate machines** (`30039c8`): four nodes of three shards, three stores, and a round trip of 2 ms or more. A request for 76 cores was refused, and 30 were had.

| Run | Faults | Operations | Transfers and postings | `pgbench`'s transfers |
|---|---|---|---|---|
| 230 s | Power cuts of three nodes in turn, a store, all stores on slow disks, and everything; five partitions; a pause; clocks off by hours and days | 335,841 | 91,148 | 138,034 |
| 145 s, with sweeps and schema changes | Power cuts of three nodes, of a store that came back empty, and of everything; three partitions; 10% of packets lost and reordered | 144,472 | 31,846 | 433,656 |

Every promise was kept, but `Lease` and `Graceful` had no episodes to check. In the first run `pgbench` had no short keepalive, and so stopped at each node's first power cut. A
backup ran throughout. It was restored through a power cut of the whole new cluster, and all 23 tables had the same counts and checksums.

## The campaign that failed

A client with a timeout of some milliseconds sent a pipeline and then COMMIT, and had no ReadyForQuery for 90 s (`Live`). No fault is needed. An open transaction withdraws its forecast just
before its output is sent. If the timeout struck there, the error came *after* ReadyForQuery, and the next query was skipped. Nothing was committed. Now the transaction runs again (`40cb7e0`, with a test that fails
without it). Clients that aim at this hung 46 times within seconds before, and never in that way since. The auditor wrote this fix.

Four other runs failed, three of them through the audit's own tools. One lost a paused node to SIGHUP when its shell ended. One's load met a fault before it had filled its table. In one, and in its repetition, more
was stored than counted, because `pgbench` had died without its summary; its logs are counted now. And with its patience cut to 12 s, the run that aimed at the hang had one request that outlasted it. That run had a pause of 10 s and lingering locks. The request was
not looked into, and a run without the pause passed.

## Findings

From 61 scripted races and 29 functions on a crowded row, beside PostgreSQL, many as an unprivileged role.

| Finding | State |
|---|---|
| `WHERE id IN (3, 4) FOR UPDATE` held the absent key 3 while it waited for 4. The holder of 4 got 40P01 for inserting 3. Some lists also waited for rows that did not match. | fixed in `6cf4fed` |
| A performance whose key came from `random()` or `nextval` locked out of order, and orderly clients got 40P01. | the same |
| A loop on a rehearsal's made-up `nextval` ran until its timeout. | the same |
| Followers pinned rows that they only read. SKIP LOCKED skipped those, NOWAIT failed, others deadlocked, and a role with only SELECT could block writers. | taken out in `222d392` |
| An upsert's error told whether a row existed that a policy hid. | fixed in `74e3ced` |
| A keyed statement that has waited reads other rows as of then. | [documented](../../docs/compatibility.md) |
| A cursor FOR UPDATE locks rows before they are fetched. It did so in `419b471` too. | **open** |
| An interrupted restore rightly refuses another backup, but says that a file is missing. | **open** |

These held in rehearsed transactions: `currval`, notices, NOTIFY, `set_config`, advisory locks, EXCEPTION, `setval` and procedures that commit. So did two restores at once, a backup
of a restored cluster into six stores, and a backup beside an open spilled transaction. The stores' forgetting of a lost write was only read, and met by flipped bits at random.

## Changes to other fault tests since `75caeea`

| Change | Was it right? | As strict? |
|---|---|---|
| `KillInRecovery` watches a log, not a failing transaction | Yes: none fails now | Yes. In 10 of 10 tries the logs show the second death before the first recovery ended. |
| Tests of lost locks, advisory locks and lent snapshots evict the holder's own node, or end the lender | Yes: the promise changed | Yes. The old assertions stand but for 57P03 in place of 40001, and new ones cover survivors. |
| The simulator excuses no `Recovery` error | Yes | Stricter |
| `handle_logged` asserts nothing of a commit from an earlier era | Yes: a new era dooms every follower | It is weaker there. Only outside checks show that such a follower had a true row. |
| `payday::*` run by count | Yes; they have no faults | Yes |
| The simulator's SQL has three more spellings, spills and new ambushes | Yes | No check is looser. But `post` has two fifths of its former share, and old seeds need not replay their failures. |
| A retired page counts as stored if its bequest has the row | Yes | Yes |
| `row-identity.txt` is not run spilled, and a race in `replaced-after-an-update.txt` was reordered | Both were hours old, and the commit gives no reason | No looser than `75caeea`. Played spilled by hand, the first came out as on PostgreSQL. The old order of the second was not tried. |

## Not tested

- **Peak load.** The recorder made a few thousand requests a second, and `pgbench` a quarter of the target at most. Nothing had 24 nodes.
- Upgrades, encrypted stores, standbys, restores to an earlier moment, and a restore's interruption at chosen points.
- Monotonic clocks that drift, disks that lie about `fsync`, and two lost disks.
- Spills of more than a few megabytes. Partitions, LISTEN and the new types through faults.
- No bug was planted to show that the new checks can fail. The simulator was not run.
