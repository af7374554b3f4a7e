# The release audit, 1 January 2027

Made by someone who wrote none of the database, nor [the first audit](2027-01-01.md), whose recorder
and checker it extends. Clients on every node record each request and answer while real processes
fail, and the record is then held against each promise.

**No run on unaltered code failed.** None showed a lost commit, a wrong answer, a hang or a crash. The last
runs, on one machine and on separate ones, were on commit `5fb9551`. There are [findings](#findings) about
waits, and [much was not tested](#not-tested).

```sh
cargo build --release -p tidepool && scripts/audit     # the part on one machine, in about ten minutes
```

## The promises

The first audit [lists twelve](2027-01-01.md#the-promises), from the design's six, the README and
`docs/`. All of them were checked again, with every old request, fault and limit. These were added:

| Promise, or new mechanism that must keep the old ones | What is recorded | What is demanded |
|---|---|---|
| Empty leaves leave their table, and no row is lost or comes back | Three queues. A turn deletes the oldest jobs and adds new ones, under keys that go round a ring and so return to retired leaves. | Every turn, and every scan in either direction, by key or by index, shows exactly the jobs that its number of turns implies. |
| A commit that took its timestamp early is still one moment, in real time | Pipelines and function calls add to two rows on different pages, while others read one row by key, or both in a snapshot. | The two are always equal. No read is behind any commit or read that ended before it began. |
| An idempotency key takes effect once | `ON CONFLICT DO NOTHING` and `DO UPDATE`; one use in 16 repeats a key that may be on its way. | Just one client is told that it was first, and it was. The uses add up. |
| Speculation inside an open transaction changes no answer | Transfers as `FOR UPDATE` and then a pipeline, and as two pipelines. | As for every transfer. |
| With full disks, commits fail with 53100, nothing is lost, and it resumes by itself | A tmpfs under each store is filled. | 53100 never commits, and comes only while two disks are full. With one full, all nodes go on committing. |
| A store's index may outgrow its memory | 200,000 rows in 67,000 pages, with `--index-mib 1`. | Every row is intact at the end. |
| `tidepool check` finds the copies, trees and indexes sound | It runs at the end, and again after `kill -9` of everything. | It finds no problem. |
| A long statement does not cost a node its place; a node cut off meanwhile still loses its lease | One row takes seconds to compute. | `Graceful`, and `Lease`. |
| A node that has lost only its logs or pages gives way | Cuts of just those links. | The others commit during the cut. |

The faults are now 52. New are the last two rows, three with full disks, the oldest node (which runs the
relay) cut from its peers or stuttering, a cut of the relay's links alone, and a second death 1 to 4 s after a
death or a SIGTERM.

**The checks can fail.** `crates/testing/blackbox/tests/doctored.rs` has a lie for each. Bugs were also planted in a real binary:

| Planted | Caught by |
|---|---|
| A commit keeps its early timestamp whatever the owners say | `Fresh` 30,563 times, `Consistent` 374, `Atomic` 86, with no fault at all |
| A survivor vouches for changes whose page has left it dirty | `Fresh` 1,376 times, `Consistent` 212, `Atomic` 12, in 12 faults |
| A leaf is retired too soon, and its heir forgets its deletions | `Consistent` twice in 18 faults: scans showed deleted jobs |
| The stores never sync their data | `Live`, on separate machines: after one power cut the stores were empty, and refused to serve |

## On one machine

`scripts/audit` on a release build of `5fb9551`. Every promise was kept in each campaign. The last two
columns are the nodes' own counters, and so lower bounds. "No cuts" also means no proxies between processes.

| Nodes | Placement | Cache (MiB) | Also | Faults | Operations | Transfers in the books | Outcome unknown | Leaves retired | Early commits |
|---|---|---|---|---|---|---|---|---|---|
| 4 | adaptive | 2 | fast path | 49 | 526,723 | 182,318 | 257 | 6,586 | 560 |
| 4 | pages | 1 | | 49 | 249,481 | 47,028 | 184 | 11,307 | 5,121 |
| 4 | operations | 2 | schema changes, two threads | 49 | 321,303 | 69,786 | 167 | 9,162 | 20,380 |
| 4 | adaptive | 6 | three members each, relay always | 49 | 283,792 | 58,389 | 183 | 7,030 | 21,283 |
| 6 | adaptive | 64 | fast path, relay always, no cuts | 31 | 694,402 | 256,348 | 398 | 3,264 | 827 |
| 4 | adaptive | 2 | checkpoints each second | 40 | 128,488 | 35,545 | 305 | 10,645 | 11,991 |
| 4 | adaptive | 1 | full disks, index beyond its memory | 27 | 510,188 | 127,161 | 148 | 14,187 | 8,331 |
| 5 | pages | 64 | deaths in quick succession | 40 | 115,074 | 26,728 | 319 | 2,061 | 13,569 |
| 5 | adaptive | 64 | the same | 40 | 142,257 | 35,882 | 300 | 1,905 | 17,330 |
| 24 | adaptive | 1 | fast path, no cuts | 6 | 66,584 | 27,981 | 10 | 1,257 | 211 |
| 24 | pages | 1 | fast path | 8 | 69,562 | 30,149 | 130 | 1,357 | 387 |
| 24 | operations | 1 | fast path | 7 | 64,584 | 28,125 | 162 | 1,096 | 237 |
| 24 | adaptive | 1 | fast path, relay always | 7 | 78,972 | 34,824 | 7 | 1,495 | 384 |
| | | | **All** | 402 | 3,251,410 | 960,264 | 2,570 | 71,352 | 100,611 |

One more ran on the same build, with 24 nodes, every kind of request, the relay and 64 MiB (`--seed 21 --count 22`):
22 faults, 226,851 operations and 72,284 transfers. Twenty passed earlier, eighteen of them on `632f53c`: 551 faults,
3,830,722 operations and 1,176,383 transfers.

The longest waits of other nodes' clients, in seconds. **These are not benchmarks:** campaigns ran side by side, nine
at a time for the small ones. Reports, schema changes, provoked deadlocks and turns at a queue are left out.

| Fault | 24 nodes | 4 to 6 nodes | Target |
|---|---|---|---|
| One node is killed or paused | 1.3 to 1.5 | 1.4 to 2.7 | 3 |
| One node is cut off in some way | 1.5 to 1.9 | | |
| A second node dies soon after | 1.4 to 2.6 | up to 4.7 | |
| A store is killed or paused | 0.06 | killed, in `disks`: 0.2 to 0.9 | 0.5 |
| The relay's links are cut | 0.6 | | |

## On separate machines

Seven virtual machines: three nodes of two cores, three stores of one, and one for the clients. Two requests
for more were refused. Each node ran two members, with the relay always on and 32 MiB of cache. A round trip took
2 ms at the median. A power cut drops every write that was not synced, and closes no connection.

Each run had the same 14 faults in 250 s:

- **Power cuts** of one node, of two nodes 3 s apart, of one store and of all stores. Three of everything, within
  about a second: stores first, nodes first, and with the disks held to 300 operations a second.
- **Partitions** of a node from the cluster, from its peers, from the stores, in what it sends, in what it receives,
  and together with a store. A pause of 8 s.

Beside the recorder, `tidepool workload run` offered 600 transfers a second on 300,000 accounts.

| Commit | Operations | Transfers in the books | Outcome unknown | The record | The workload's books | `tidepool check` |
|---|---|---|---|---|---|---|
| `97f4586` | 125,556 | 25,375 | 85 | every promise kept | right | no problem |
| `5fb9551` | 132,497 | 27,765 | 78 | every promise kept | right | no problem |

The times of the five cuts from the stores were added to each record afterwards, for `Lease`. The nodes that were cut off were
sent 12,213 and 12,651 requests after their leases had to have ended, and none succeeded. When a node lost power, was
paused or was cut off, the others' clients waited at most 2.1 s.

A client of a machine that lost power waited until its own keepalive or timeout: 15 s for the recorder. In the first run the
workload had its default of 60 s, and fell a minute behind, so the second gave it 5 s.

## Findings

None breaks one of the promises that are checked.

1. **Deaths in quick succession make recoveries longer.** In the two campaigns with a death every few seconds, 9 to 10
   million writes were replayed beside some 30,000 transfers, and a recovery kept the cluster closed for up to 2.6 s. By reading, a replay
   dirties its pages for another checkpoint lag, so the logs are not trimmed until there has been a calm of some seconds.
   Writing replayed pages sooner should cure it. Not fixed.
2. **A node that is held up by one long computation holds up everyone who needs its pages,** here for 3 to 4 s. It keeps its
   lease, as intended, so nothing bounds that wait but the 30 s for a page.
3. **The target of 0.5 s for a store was missed** in the crowded campaigns, and met with 24 nodes when two ran at a time.

## Changes to other fault tests

Every changed or removed line since `3b67176` was read, in the simulator, the models, the test bed and the tests of
`store`, `control` and real clusters. **No check, limit or wait is less strict than it was.** Four things to know:

- The planted bug `survivors-do-not-replay` had stopped applying, so `scripts/plant-bugs` would have ended there. It was
  brought up to date. Seed 0 catches it.
- The simulator has new jobs and ambushes, and a fifth of its seeds now use gaps only as shipped. So a seed in
  `failed-seeds.txt` need not replay the run that once failed. The planted bugs are what shows that those are still caught.
- `deposed-leader-condemns` now also removes a later safeguard, which hid it. Its rule was made more direct.
- A refused `Acquire` of an existing row is excused if anyone ever asked to delete that row. That is loose, but the
  request is new, and a refusal only makes the statement run again.

The change that lets survivors skip most of a replay (`5ba5e81`) came after [the reading of the code](code-reading.md).
It was read too, against splits, moves, gaps, retired leaves, ghosts and a second death. No way to break it was found.

## Not tested

- **Peak load.** The recorder's fastest campaign averaged about 6,000 requests a second. With so many readers of hot rows, most
  commits do not keep an early timestamp, and on the fast path hardly any do. The benchmarks audit their books at peak, but not their reads.
- Terabytes, more than three stores, `add-stores`, two lost disks and `accept-loss`, I/O errors, torn blocks, and disks that lie about `fsync`.
- Clocks that drift or jump, lost or reordered packets, and more than three separate nodes.
- Backups, restores, foreign keys, advisory locks, savepoints, cursors, temporary tables and roles through faults.
- A commit of tens of megabytes through faults, and an ON CONFLICT with several unique keys.
- That a refusal *had* to happen, that increments wait exactly as documented, and serializability beyond one case of write skew.
- The bounds on waits. Nothing may hang for 90 s, but the 3 s, 10 s and 30 s of the documents are not checked.
