# A hot row's frames go first, and its waiters stand in cohorts

**Problem.** Behind a nominal 200 µs the hottest row took [975 updates a second](nominating-the-next-holder.md), and 1,400 are wanted. Its cycle is three hops, and the delay is half of that time.

**What else lies in a hold.** At COMMIT the holder's node writes to the successor, the owner and the coordinator, in the order of their numbers. Each write that wakes its reader takes about 20 µs.

- **Cohorts.** In a queue of twelve or more, an increment stands behind the last one of its own shard (`place_in_cohort`). The row then passes in two hops. The nomination takes two as well, so a
  holder now also answers one that comes after its COMMIT. And it tells its nominee unasked that it is stamped, which saves a frame.
- **Hurried frames are written first,** after those for the log.

**Measured** with the switches and the build of [the waivers](unread-indexes.md), on a quiet host: interactive payday, `hot=100`, `--round-trip-us 200`, 24x1, single runs of 2 s.
The hottest row takes 37% of the transfers. The late answer and the saved frame are in every row, and were not measured apart.

| Transfers a second | 48 clients | 192 | 480 |
|---|---|---|---|
| In order of arrival | 2,500 | 2,500 | |
| Cohorts | 2,700 | 3,000 | 2,800 |
| And hurried frames first, and a nominee's node is told not to rest | | 3,500 | |
| Cohorts, hurried frames first, and a round of its own for each | 3,000 | 3,600 | |
| And the nominee is told, and a hurried thread polls for 0.5 ms | 3,400 | 3,600 | |
| PostgreSQL with two standbys | 1,400 | | |

We kept cohorts and the order of the writes. That pair was not run alone; the two rows around it give the hottest row about 1,300 a second, so **the goal is missed**. A round for each hurried frame
and the word to the nominee, with longer rides, cost tpcb 7% (21,900 against 23,500), though the first gave `journal-hot` 10%. Polling doubled the nodes' user time.

**A row that is read back** still waits for its last writer's sync. A follower now asks the sequencer for word of that as soon as it has the row, and not after its SQL has run. That was not measured by itself.
On 1x24 `orm` stays at about 26,000 a second from 120 clients to 192, while its p99 goes from 11 ms to 32. We take that to be its fee account, at 1.7 ms for each hold, of which a sync has 0.55.

| Not built | Why |
|---|---|
| A timestamp that is taken while the client thinks | A snapshot from before the COMMIT would see the commit |
| Answering a statement that returns no value before its predecessor is durable | Its success still tells of that row |
| The coordinator orders successors' timestamps | The client's cycle is as long |
