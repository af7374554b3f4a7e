# Keeping commits for a backup that is away

**The problem.** A backup held the logs through the nodes' memory, for 30 s. A longer absence, or a full stop, ended its series, and all rows were read again: hours without a restorable
moment at 3 TB. The proofs that it had missed nothing (witnesses, heirs, bookmarks, a second holder for the backlog) have had more bugs than any other part.

## Options

| Option | Bytes logged while the backup keeps up | |
|---|---|---|
| Store the holds, and keep the logs | none | A peak hour is 58 GB of log, and each recovery reads former members' logs whole. Weighed on paper. |
| The cluster always commits finished segments, and a stateless process ships them | half as many again | The scribe must merge, at 4 to 9 µs a transfer, so it needs a pool of threads. Every cluster with a backup pays all the time. Weighed on paper. |
| **Store a cursor, and copy the logs only when it stands still** | three small commits a second, and five ticks | Two sources for a segment. But both give log records, so all that follows is shared. |

The third keeps the archive's layout, so old archives, restores and standbys are untouched. A segment only says whether the backup was behind, so that a promotion can ask for consent. The scribe neither merges nor sorts: it drops its own records, and compresses the rest.

A numbered chain with timelines was the plan for telling clones apart. A random token for each segment does that part: it is committed before the segment is stored, and a process goes on only from a
token that its cluster has. Notes, fingerprints and claims still decide who may begin a new series.

## What it costs

Payday at 4,000 a second on three one-thread nodes, with assertions on, on four cores of a crowded machine. So only counts and CPU times mean anything.

| For a transfer | Runs | Bytes logged | Nodes' µs | Stores' µs |
|---|---|---|---|---|
| No backup | 4 | 96 to 97 | 321 to 338 | 172 to 186 |
| A backup that holds the logs | 1 | 96 | 357 | 190 |
| One with a cursor, which keeps up | 1 | 96 | 334 | 190 |
| It is away, and all is spooled | 3 | 132 to 133 | 322 to 342 | 164 to 174 |

While the backup is away the logs take 37% more bytes, and the stores keep about 36 bytes a transfer in each copy. The CPU that this takes is within the noise, of about 5%.

**At the peak,** by `benchmarks/run unfollowed archived` on a quiet 32-core machine, three nodes, three runs each:

| | Transfers a second | Nodes' µs |
|---|---|---|
| No backup | 132,639, 134,041, 136,271 | 163 to 167 |
| A backup that keeps up, and reads its first rows | 125,395, 132,027, 132,218 | 165 to 172 |

That is 1.5% between the medians, and 6.5% in the worst pair. The case `spooled` gave 128,957 to 139,143, but its backup left only once it had all rows,
which under load was after the run. It now leaves before the load.

**While all is spooled,** one run of `benchmarks/run unfollowed spooled --shape 3x8 --no-system-calls` at `d277e0fb` showed no cost: 133,344 a second without a backup and 138,497 with one away, both with a p99 of 31 ms.
The nodes took 150 and 145 µs, the cores waited 0.5 s for the host, and both audits passed. The spool's size was not read.

**A stall that did not come again.** In 3 of 16 early runs with a cursor, all nodes waited 1.3 to 1.5 s once, within three seconds of the series' start. No lease was lost, and five runs without a cursor had none.
The suspect was the announcement of a new cursor, which raises the schema version as DDL does. It is not that: with 2,400 clients, the nodes spent 2.5 to 2.9 s of CPU in the three seconds after a start,
2.5 to 2.8 after DDL, and 2.4 to 2.7 after nothing. The longest wait in 15 more starts was 61 ms. The cause is unknown. A crowded machine is the likeliest, since it also gave waits of seconds that did not follow the starts.

## Time of day

Commits carry none, and an absent backup notes no moments. So the scribe commits its own, in *ticks*, also while the backup runs: both may die at once. The manual promises the clock of the backup's machine,
so a node's moments are used only in holes. An idle cluster would spool about 100 MB of ticks a day, so those are left out, and a time between two moments with the same rows is restored as either.

**Wrong guesses.** That the last tick before a stop would come after the last commit: a node stops within 20 ms, so it now ticks once more. And that the tick after an idle time could bring that time's
last moment: a stop just after the first commit loses that tick, and the whole idle time with it. So the scribe leaves the last idle tick in the logs.

## The model

`testing/models/src/spool.rs` has kills, a spare, full stops, a scribe that was replaced, and a clone at a second site. It found no fault in the design, and fails without each of seven safeguards.
It was written beside the code, not before it. The simulator checks only the floor: batches and shipping are tested with real processes.

## What a second engineer found

Random faults under load, on a directory and on a bucket: kills and pauses of the backup and its spare, of nodes and stores, orderly stops and power cuts. Each run kept one folder and one reading,
and its standby ended with the same books. Restores to random times had every commit from before, and none from after. The only times that were refused lay within a power cut.

Reading found two faults: [two machines' directories of one name](bugs/namesake-directory-passes-for-a-spare.md), and [a loss that made no leap](bugs/accepted-loss-does-not-end-a-series.md).
Turning it on showed a third: [an absent backup made another seem behind](bugs/absent-backup-makes-another-seem-behind.md).
The spool then became the only way, and holds, witnesses, bookmarks and the backlog were deleted.

## What is left

- After a power cut under load, the last fifth of a second has no ticks, so a time during the outage is refused. The state is there, under the time of the restart.
- **The switchover.** A step-down closes the epoch to writes, and waits for the cursor as a stopping node does. `Handover` and `Takeover` can be segments, since the next number admits one writer. The second site then
  needs a cursor of its own that names the first's last token, and the checks of a place must admit a paired cluster's id.
- **The standby's lanes,** and slots that come along, are as they were.
