# No claims on an index that no one reads, and the frames that remain

**Problem.** On 24 nodes of one thread nearly every message is a frame. In `orm` the kernel and the runtime have 55% of the nodes' time, and the cache, the pages and the
transactions 6% together. So only fewer trips help. We logged every request and message on 12 nodes.

| Messages that someone waits for, if none stays on its node | Locks | Ids | Index entries | Reads and snapshots | Commit | In all |
|---|---|---|---|---|---|---|
| `orm` | 10 | 3 | | | 2 | 15 |
| Interactive payday | 4 | 3 | 2 | | 2 | 11 |
| `browse`, on a young history | 14 | 2 | | 12 | 2 | 30 |
| `outbox` | 20 | 4 | 2 | | 4 | 30 |
| `bank-statements` | 6 | | 4 | | 2 | 12 |
| sysbench | 8 | | 10 | 50 | 2 | 70 |

Each lock answers a statement that its client waits for, and each read is of a page that is being written. **So the goals of 7 frames for `orm` and 10 for `browse` lie below the floor**, unless frames are shared.
They are where a node has several threads: 6x4 sends 9 for `orm`, 10 for `browse` and 4.6 for interactive payday. Only the claims on index entries tell a statement nothing.

| Option | Verdict |
|---|---|
| Claim them while the client thinks | Reasoned. It saves a wait, and no frame. |
| Never claim them, and let readers wait for the watermark | Reasoned. Every read of an index would take 100 ms. |
| **Don't claim them while no shard reads the tree, and let the first reader end that** | Built (`compute/cache/src/waivers.rs`) |

**Four traps.** A commit may rely on the waiver only once it has its other locks, or a reader who holds one of those would wait for ever. A page packs a new key's insert at once if no one holds its lock,
also as it is loaded, and an unclaimed write may yet come before it. A node that joins has promised nothing. And a commit that itself uses the tree afterwards, as COMMIT PREPARED does, would wait for itself. We missed that one at first.

## Measured

Switches in one build ("Try rides, a relay for the coordinator and priority for hot rows, behind switches"), without link-time optimization: 24x1 on 32 cores, 100,000 accounts, single runs of 2 s.
The host kept up to 20% of the time, which changed rates by more than any switch. **So only the frames count, and no gain in rate is shown.**

| Frames | Without | With |
|---|---|---|
| Waivers: interactive payday, 312 clients | 9.0; 9.0 | 7.5; 6.9 |
| Waivers: pipelined payday, 1,440 | 3.6 | 2.9 |
| Installs wait 12 ms for a ride and not 3, and heartbeats wait too (kept, with 10 ms): `orm`, 120 | 16.5; 16.1 | 15.2; 15.0 |
| The same: `browse`, 168 | 23.4 | 22.8 |

That one pipelined pair was quiet, and did 121,000 a second (p99 25 ms) without waivers and 97,000 (60) with them, at equal CPU. Earlier builds have had such runs too (103,000 at 45 ms), but **a loss is not ruled out.**

**It was a loss,** as a later switch in a packaged build showed. These are quiet runs of 3 s, in turn, of pipelined payday with 1,440 clients:

| | Thousands a second | p99 ms | Longest wait, ms | Nodes' µs | Frames |
|---|---|---|---|---|---|
| With waivers | 132.7; 126.0 | 27; 36 | 83; 165 | 119; 115 | 2.8; 2.9 |
| Without | 138.2; 149.1 | 23; 21 | 44; 42 | 121; 113 | 3.7; 3.6 |

We did not find why the tail grows. Stale routes to a young index are a guess. Interactive payday does gain: with the switch turning every 0.4 s, on a busy machine, a commit took the shards
469 µs with waivers and 507 without, and the rate was 4% higher. `outbox` took 529 and 535. **So only a shard with under about 3,600 commits a second waives.** That threshold lies between the two cases, and was not tuned.

## Tried, and not kept

**Running a sibling's part of a request on the thread that asks,** also while that sibling runs SQL ("Run a sibling's part of a request on the thread that asks"). We expected much, since a statement then never waits.
In quiet runs it gained nothing, and cost up to 8% more user time. Our guess is that a busy node seldom sleeps anyway, and that a shard's memory is in its own core's cache.

| Thousands a second (nodes' user + kernel µs) | Only sleeping siblings are borrowed (kept) | All are | So do the links' readers |
|---|---|---|---|
| 1x24, `orm`, 120 clients | 26.7 (457 + 202) | 25.5 (494 + 206) | |
| 1x24, `browse`, 168 | 23.4 (657 + 180) | 23.4 (684 + 183) | |
| 6x4, `orm`, 120 | 16.9 (652 + 402) | 17.0 (657 + 400) | |
| 6x4, `browse`, 168 | 15.4 (884 + 356) | 15.3 (939 + 341) | 15.7 (890 + 345) |
| 6x4, interactive payday, 312 | 41.1 (265 + 188) | 40.6 (276 + 186) | 38.7 (286 + 193) |

All of those had a p99 under 20 ms. So had interactive payday on 1x24, at 49,500. The quiet runs on 24x1 gave 15,700, 15,800 and 34,900 for the three cases.

| Also not kept | Why |
|---|---|
| Only the coordinator's frames go by the relay | `orm` did 15,700 with it, as earlier builds did without |
| One message visits all the owners of a request | Reasoned: 2 frames of `orm`'s 15, for two more hops |
| A foreign key's check is left for the row's later lock | Reasoned: 2 frames of `browse`. A DELETE of that row would no longer wait. |
