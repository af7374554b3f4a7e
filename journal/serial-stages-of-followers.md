# The serial stages of the feed and the standby

**Problem.** A slot fell seconds behind at the peak, and a standby applied half of it. The goals were 150,000 transfers a second for a slot, at under 10% of payday's rate, and 300,000 for a standby.
[An earlier attempt](following-at-the-peak.md) was reverted for lack of time. This one found the same stages again, since that entry was read too late.

## The feed

On four crowded cores the capture's thread took 7.6 µs a transfer, and decoding 2. But the same thread also *waited*: for the logs, for eight requests for rows in a row, and for a commit of each MiB.
A busy shard answers in 10 to 20 ms, so by count those waits were longer than the work. The reader waited likewise: four round trips for eight chunks, and a round of its shard for each MiB of messages.

| Change | By itself |
|---|---|
| The logs are read and merged, and parcels committed, by other threads | 7.6 µs became 6.2 to 8.1 on the crowded cores, which is noise. The waits are gone from that thread |
| Three windows' rows are asked for at once, in shares of 1,024 keys | Two requests in a row, not eight, and none is waited for but a step's first. Counted |
| Events are decoded in place, and a window has one copy of each table's description | Allocating and copying were 28% of the thread's samples. Not timed apart |
| Parcels of 4 MiB; 64 chunks a fetch; 4 MiB of messages, decoded while the last are sent | A quarter to an eighth of the waits. Counted |
| Logs are decoded on up to six threads, for a backup too | Not timed apart |

With all of them, on a quiet machine of 32 cores and without link-time optimization, the capture's thread takes 4.3 µs a transfer and decoding 4.2 or less. Each allows 230,000 a second.

**Not done: the cost to payday.** Every log record repeats its tables' descriptions, so it is several times as large, and each increment's row is read once more.
Logging a description once needs a new form of the log. Compressing on another thread would take a further µs from the capture.

## The standby

The proposal was the restore's lanes, with readers on a published snapshot. That needs reading in the past, a floor that outlasts restarts, and a stored round for promotion to finish.
The cheaper step was to see how far ordered turns go, whose readers and kills need no new argument.

One run each, on the same quiet machine, 3 nodes of 8 threads, no link-time optimization. The first site made 102,000 transfers a second there, half of what the manual's machine did.
The archive had 917,000 among a million accounts. *Steady* leaves out the time before the first turn.

| Turns | At once | Gaps | Shared edits | A second | Steady | Commit of a turn, ms | Shards' µs |
|---|---|---|---|---|---|---|---|
| 4 MiB | 4 | no | no | 71,000 | 76,000 | 128 | 54 |
| 4 MiB | 8 | no | yes | 24,000 | | 251 | 113 |
| 4 MiB | 8 | yes | no | 101,000 | 122,000 | 81 | 50 |
| 4 MiB | 8 | yes | yes | 105,000 | 127,000 | 77 | 48 |
| 4 MiB | 16 | yes | yes | 95,000 | 122,000 | 83 | 59 |
| 1 MiB | 16 | yes | yes | 70,000 | 78,000 | 30 | 63 |
| 12 MiB | 8 | yes | yes | 108,000 | 158,000 | 151 | 50 |
| 12 MiB, 100,000 accounts | 8 | yes | yes | 129,000 | about 200,000 | 109 | 40 |

- **Gaps** gain most. Rising ids were locked one by one on the last leaf, at a cost that grows faster than their number: with twice as many, the rate fell to a third.
- **Shared edits** gain 4% among a million accounts, where they take 2,800 keys from each commit. Fewer accounts meet more often, but that was not run without them.
- **More turns at once gain nothing.** Locking ahead takes 97 ms, and a turn then waits for 423. So there are still four.
- **Larger turns** spread a fixed 15 ms. They are now 8 MiB: a shard does nothing else while it sends a turn's installs.
- **Merging** is 5 µs of the tool's, of which no thread now has more than 2. The time before the first turn was its making 64 turns, so the first schedule now has one segment.

**A wrong guess:** that late keys were the serial work. A commit costs 1.5 µs for *each* write, held or not, and only five of 24 threads are busy. Most of it is the loop that sends the installs, which the next turn
waits behind, since the lane's row is let go by one of them. On crowded cores that loop took 1.8 µs a transfer, and finding each held row's place 0.4.

**What 300,000 needs.** Either the lane's install leaves before that loop, and does not linger, which might double the rate. Or a round becomes one large transaction, as a crossing is: lanes write its
intents side by side, and a last turn has the outcome. Readers and kills would then rest on the invariants of intents, with no snapshot in the past. But intents have no increments, so each round would fetch its rows after the last had ended. Neither is built.

## Before and after

Release builds, 3 nodes of 8 threads, 2,400 clients for 8 s, one run each. Every audit passed. **None of the three goals has been shown to be met.**

| Case | Before | After |
|---|---|---|
| `unfollowed`, a second | 131,406 | 143,089 |
| `feed`, a second | 109,793 | 110,949 |
| Its lag, p50 and most, ms | 4,351; 5,503 | 451; 1,903 |
| `feed` with cached ids and a function, a second | 144,757 | 131,158 |
| Its lag | 12,031; 12,479 | 955; 2,687 |
| `standby`, applied a second | 108,299 | 180,730 |
| `standby` with cached ids and 100,000 accounts | 153,984 | 206,344 |

The machine's CPUs waited for the host's for 11 and 10 s in the feed's turns. In the standby's they waited 5 to 6 s before and 0.4 s after, which flatters that gain somewhat.

The two `unfollowed` runs differ by 9% with no cause in the code. A slot costs 22% of the rate, and the nodes take 174 µs where they took 139. Before, part of that work was put off until after the run.
The machine could not offer 150,000 beside a slot. The runs don't tell whether the greatest lags came of the slot's start, or were still growing: that needs a longer run.
