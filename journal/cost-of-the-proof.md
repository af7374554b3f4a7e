# What the proof against frozen machines costs

**The problem.** [Only the stores confirm now](clocks-that-stop.md#only-the-stores-and-afterwards), and that had never been timed on a large machine.
Plain release builds of 0.6 and of `8571ec1e` took turns three times, on 24x1 and 32 virtual cores, for 3 s with 100,000 accounts. Every audit passed.
The cores waited for the host's for 383, 125 and 17 s in the runs of 0.6, and for 233, 110 and 1 s in the others. So go by the last pair.

| A second (clients) | 0.6 | `8571ec1e` |
|---|---|---|
| `payday` (1,080) | 70,753; 75,764; 80,017 (the host kept 10%) | 62,300; 78,336; 116,116 |
| `payday-interactive` (288) | 32,310; 21,235; 37,382 | 8,738; 10,495; 19,821 |
| `tpcb`, scale 12 (192) | 7,830; 7,274; 12,713 | 2,028; 3,146; 4,107 |
| `orm` (120) | 12,006; 10,610; 17,576 | 3,700; 4,340; 9,137 |
| `browse` (168) | 1,862; 11,404; 15,795 | 10,003; 6,187; 10,516 |
| `browse` (1) | 199; 235; 344 | 260; 210; 271 |
| `select-only` (1) | 2,282; 3,364; 3,468 | 2,516; 2,023; 2,550 |
| `select-only` (24) | 51,560; 70,546; 69,544 | 50,594; 32,874; 50,685 |
| `select-only` (384) | 178,183; 297,925; 287,305 | 219,919; 175,849; 219,718 |
| `outbox` (216) | 7,491; 18,742; 18,906 | 7,072; 15,470; 16,542 |

**The cause.** A question needs no sync, but the log's thread synced for itself, and read no question meanwhile. `tpcb` paid that twice while it held its hot row.

## What was kept

1. **The log's thread hands its syncs to a writer while questions come.** To do so always took a commit's wait for the log from 4.7 ms to 6.6 at payday's peak, which asks none.
2. **A plain query's question goes beside its reads.** An evicted node makes no commit, so whatever it reads later is how things stood at the seal. The proof puts the seal after the wait for the rows began.
   Any other wait, lock or snapshot cancels that, and need not say so: the connection's task checks whenever it stops. The model `confirmations` has the rule.

These are medians of three turns in one run of each case, on a quiet host (a wait of under 2 s).

| A second | Neither | The writer | Both | Against 0.6 above |
|---|---|---|---|---|
| `orm` | 8,910 | | 13,329 | -24% |
| `payday-interactive` | 21,724 | | 29,203 | -22% |
| `tpcb` | 4,344 | 8,472 | 8,546 | -33% |
| `browse` | 10,969 | 13,105 | 13,213 | -16% |
| `select-only`, 24 clients | 54,259 | 54,046 | 54,823 | -21% |
| `browse` on 6x1, round trips of 2 ms, two turns | | 455 | 542 | |
| `select-only` there (p99 in ms) | | 4,622 (8.8) | 4,884 (5.7) | |

## What was not

The commit "Try a writer for the log, and settings of questions, admission and appends, by turns" has the first three.

| | |
|---|---|
| One question in flight; four | 10 to 20% slower, on a busy host; between -2 and +5% |
| Resting with as few as four clients | No gain |
| Keeping the stores off the shards' cores | 2%, which is noise |
| A lock's question beside its trip | The model refutes it: the grant may come of a release after the eviction. An owner could vouch that the page has had no release since its own last proof. Not built. |
| Reading the stores' fences from shared memory | It would be free on one machine, and gain nothing on any real cluster. Not built. |

**What stands in the way.** A question is four messages, and each may wake a core. `orm` makes 28 writes where 0.6 made 19, and the stores spend 295 µs on it against 77.
If one store passed the questions of all nodes on to the next, which answered, a node would write and wake once. That needs a new message between stores.

## Has anything else lost?

`8571ec1e` and `42a45bd0` took turns three times in 16 cases. Every audit passed, but **the times prove nothing**: the cores waited for the host's for 460 to 1,040 s in each run.
Where both had a quiet step, `journal`, `other-books` and `other-stamps` were level or up to 5% faster. `touched` did 80,367 and then 75,557, and `bank-call` 48,755 and then 37,623, while the host kept 4 and 2% of the later. Those two should be timed again.
