# Slow nodes, lost packets and cheap epochs

**Problem.** Nearly every connection soon needs a page of every node. One node that was stopped for 90 ms in each 100 took everyone's median
from 2 ms to 68, for as long as it lasted. With 1% of packets lost, the p99 was TCP's timer of 200 ms.

All figures below are single runs of `benchmarks/run CASE --shape 4x1`, on four cores of a machine with a load of 30 to 150. The first four
rows are of a release build at 1,000 transfers a second, and the rest of a debug build at 500. Waits are those of healthy nodes' clients.

| Case | Seconds with a p99 over 20 ms | Afterwards |
|---|---|---|
| `stuttering-node` | the first two | demoted, not evicted |
| `distant-coordinator` | the first two | the same |
| `lossy-coordinator` | the first, with 24 ms | p99 7 to 11 ms |
| `lossy-network` | none; p99 10 ms in all | |
| `stalling-node` | the first three | evicted twice, and then on probation |
| `flapping-node` | three, at its first two failures | on probation; the next four failures don't show |
| `joining-node` | none; the longest wait was 18 ms | |
| `stuttering-node`, 3x2, 3 million accounts | the first three | |

## Demotion

**What to time.** The options were weighed by reasoning, and only the last was built.

| Option | What decided |
|---|---|
| Operations' answers | They include waits for locks and stores, so the owner of a hot page looks slow |
| Channels' acknowledgments | Those go by the relay, which the coordinator runs. If that is the slow node, all look slow and no one is demoted |
| Pings between the supervisors' threads | A second link for each pair, and a node that is starved of cores looks well, since a sleeper is scheduled at once |
| **Stamps on direct heartbeats, as in NTP** | One frame each 65 ms on each channel, where an idle one had one each 200 ms |

A long step of a shard delays those too. So each node reports how late its own shards are, and that much is excused, unless it does
no more work than the others and waits far longer for a core.

**Wrong guesses.** The echo was at first the *oldest* stamp since the last heartbeat. If that had been read just before a stop, the whole stop counted as time held, and vanished. And
I expected a lossy node to show in its round trips. With the short timer it doesn't, though the p99 stayed over 20 ms throughout. So links also report their share of resent packets.

**A node that flaps waits outside the view.** As a demoted member, each of its deaths would still start an era, and each return an epoch.
A slow node stays a member, since it has open transactions. So DDL and changes of epoch still wait for it. Leaving the view once it is empty would cure that,
but needs a second way to time it.

## Lost packets

`lossy-network`, each remedy by itself. The commit "Mend a lost packet within milliseconds" has the heartbeats.

| | p99, ms | p99.9 |
|---|---|---|
| Neither | 195 | 304 |
| Three heartbeats after a write that is unacknowledged for a millisecond, to set off a fast resend; and quick acknowledgments | 185 | 214 |
| **`TCP_RTO_MIN_US` of 5 ms** (kept) | 10.3 | 21 |
| Both | 11.0 | 33 |
| Both, but only once a process has seen losses | 18.6 | 178 |

I had expected the heartbeats to win, and to serve kernels before 6.15. Why they don't was not traced. Probably the congestion window, after a few losses, has no room for them.

The short timer also shortens delayed acknowledgments. On 16x1 without losses, in three pairs of runs, that made 12% more packets. The nodes' kernel
time did not change measurably (412 to 480 µs a transfer, against 442 to 449). Their user time was 934 to 981 against 887 to 951.

## Epochs

- **The directory is kept.** An owner lists only pages with a new home, or whose move was cut short. That needs no agreement, because an owner in any doubt lists
  everything. A join no longer visits every cached page's contents either. The gain was not measured: with 3 million accounts on four shards, they were closed for only 3 to 11 ms before.
- **A join waits for the newcomer,** while the others work on.
- **384 shards on four cores** were evicted again and again. Idle, they took three cores, and take 1.4 now that idle shards tick ten times a second. That
  did not stop the evictions. A third or more of a start is the kernel clearing fresh huge pages, and a newcomer took over a second for its links. They stopped once it was given four
  seconds for those. Touching memory and growing the table of descriptors before joining came in the same steps, and were not measured by themselves.
  An epoch still closes those shards for 140 to 600 ms there, in a debug build, mostly in waking threads.
- **Under load, the aim of 50 ms is not shown for 24 nodes.** `joining-node` at 4,000 transfers a second, in a release build on 32 cores with a load of 100 from other work: on 24x1 the
  longest waits were 71 to 133 ms, around the coordinator's leave, with a p99 of 23 to 36 ms in all other seconds. On 24x16 an epoch closed the shards for 46 to 166 ms, and the load was not
  kept up with. No one was evicted.

## Rationing the changes

On [48 rented machines](lazy-turns.md#from-6-machines-to-48) an epoch began every 3 s, for nodes that had lost half their time. We don't have the round trips that were reported there, so the bars below are reasoned, from a usual one of 4.6 ms and a slowest 1% of 36.

| A node's round trip, against 10 ms or four times the usual | Demoted after |
|---|---|
| Once to twice that | 30 s, and only within the ration |
| Twice to four times, or any loss over the limit | 1 s; 8 s if three such epochs have come in a row |
| Four times or more | 1 s, always |

All changes that are due share an epoch (`Command::Reassign`). Restorations and mild demotions may take three epochs in a row, and then one in as many seconds as there are nodes. A relapse counts for ten minutes, not one.

| Option | What decided |
|---|---|
| One ration for all changes | A node that cripples the rest would wait for it |
| Restorations ride free on each demotion's epoch | Each relapse would then bring further nodes back, which relapse in turn |
| Restorations wait for the ration, whatever happens | Recovered nodes would fill the minority, and keep a bad one in. They now make room |
| A demotion without an epoch | Homes are a function of the view. Not tried |

The policy's own test plays five minutes of 48 nodes with round trips of 5 ms. At any time a quarter are slower, each by a random amount and for 2 to 8 s.

| They are slower by up to | Epochs before | Now |
|---|---|---|
| 35 ms | 292 | 0 |
| 50 ms | 285 | 29 |

After the second, a node that is slower by 80 ms is still demoted within 1.6 s. **Those are made-up reports, and no run on separate machines.**
Demotions of nodes that cripple the rest have no ration. Only the minority and the ration of restorations bound them.
