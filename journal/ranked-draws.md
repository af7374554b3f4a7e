# Ids are ordered where they are drawn

**Problem.** An application may rely on ids that are drawn after a row's update committing there in their order. So a draw turned the transaction's increments into locks,
and a busy payer's transfers went through a [chain](passing-hot-rows-on.md). With round trips of 10 ms and busy payers, a plain `bigserial` gave 28% of the rate of one with `CACHE`.

**Chosen.** The draw leaves those rows in escrow, and gives the transaction a *rank*. The coordinator stamps the sharers of a row in the order of their ranks
(`coordinator/ranks.rs`, `transactions/ranking.rs`). A transfer takes three round trips: its reservations beside its draw, its other claims beside its timestamp, and the log.

| Option | Verdict |
|---|---|
| Draw with the timestamp, and check at the claims that no one could tell | One reader of a busy page refuses every such timestamp, and each refusal is a second run and a gap. Reasoned. |
| Draw first, and reserve with the commit | As many trips. But a wait for an account would then come after SQL has seen the id, and so be a second run. Reasoned. |
| **Reserve beside the draw, and stamp in rank** | Built. A wait for an account costs only a second draw. |

## Where the code differs from [the model](models-of-the-fourth-design.md)

- **Safety is a comparison, and not the line.** Each row has the newest rank that was stamped on it, and an older one is refused. Holding commits back only makes that rare.
  So a hold may end for any reason, such as a slow node, and a rank may have a second timestamp unless it has been overtaken. In the model a place is good for one.
- **A waiter steps aside, and keeps its id.** It loses that only if a later drawer of its row commits meanwhile. So no hold is an edge for deadlocks.
- **Holders don't name their rows.** A ranked reservation overlaps only with its like, and an early draw must be later than the page's floor, as before. So whoever locks the row and then draws, reads the clock,
  or adds to it without drawing is before or after all of its sharers, and nothing changes for them. The model lacks increments that draw nothing, or draw first. If those shared the row, one could commit a higher id past a ranked one.
- **Ranks end with their epoch,** and no one registers again. No client has heard of them, so they run again.
- **Later draws are made with the first,** as the last transactions of that kind made them. So no one is turned out. Any other draw, a read or the clock
  makes a ranked transaction run again with locks, and a habit of its first statement keeps that rare.
- **Rows go by a hash of 16 bits,** so the coordinator has one array and one queue, and forgets nothing. A collision orders two transfers that needed no order.

## What failed

The first version lost 3.8% of its ranks, and kept only 18% of its early timestamps. A loser's releases counted as looks at the fee's page and the history's tail. That refused the others' early timestamps,
which lost more ranks. No client has heard of those locks, so they now leave no trace (`Locks::Unheard`): 0.3% are lost, and 99% kept.

A ranked commit first went to the shared log, as others do that hold locks. That is a fourth trip, so it now asks for an early timestamp as a commit with `CACHE` does.

**Sharers and a chain on one row.** We had not thought of the start of a run, when no habit is known and all lock. Their places in the queue alternated with those of sharers, so each had the row alone:
18 s at a third of the rate, with waits of 19 s. Ranked waiters now stand together. A lasting mix still lost, since each change of kind takes several trips. With 100 clients, a fifth of whose transfers pay one account, at 20 ms:

| Beside them | Both kinds a second, without ranks | With ranks | Later: without, and with `followers.rs` too |
|---|---|---|---|
| 100 that read the balance | 1,223 | 558 | 1,375; 1,364 |
| 5 of those | 846 | 554 | 704; 870 |
| 10 that send a statement at a time | 106 | 329 | 128; 359 |

So a row that more than one writer in 64 must read sends the sharers to its chain. Those are single runs of 10 s on four busy cores, and the later ones had assertions.

**The dips** that [the last entry](no-slow-mode.md) left were the sequence's stock. A trace of slow requests showed it running dry every 6 s. Stocks grew fourfold if they lasted under a second, and else shrank as much,
so every other one was too small to last until the next came. They now follow the pace and the time that stocking takes. The largest was also only 131,072 values, a fifth of a second at 700,000 a second.
That may be why 96 nodes stalled; it has not run there. The trace also showed about one leaf in eight of the tail costing its claims a trip more. That is left.

Someone else then mixed about 40 spellings on the same rows, with pauses and kills, and checked the order of ids, times and transaction ids. Nothing was out of order, and the rate came back after each slow holder. The network had no delay.

## What it gains

A release build of `e0245f6b` on a quiet 32-core machine, one run each. Every audit passed. The host kept the cores waiting for 11 s in all during the first run, and for under 5 s in the others.

| `workload`, 6x1, `accounts=20000 hot=50 skew=50 clients=400`, 10 ms | A second, in the last 20 s of 60 | In all | p99 in ms |
|---|---|---|---|
| Ranks | 6,108 | 6,012 | 93 |
| `CACHE` | 8,589 | 8,632 | 58 |
| No ranks, for 15 s | | 3,837 | 203 |

That is 71% of `CACHE`, or 70% with its first seconds. With the client's own, it is four trips against three, so 75% is the ceiling.

The case of 3,000 clients at 70 ms gave 9,659 a second in its last 20 s, with a p99 of 958 ms in all. Its worst second after the fifth had 6,956. Before, those were about 4,700 and 1,904 to 3,259.
We did not time the ranks and the new stocks apart there.

| Turned off, in turns within one run | Case | Rate, with quartiles | p99 | Verdict |
|---|---|---|---|---|
| `ranked_draws` | `payday`, 24x1, 1,080 clients | 1.01 (0.99 to 1.03) | 1.14 | Ranks cost nothing at full load |
| | The same, 144 clients | 0.90 (0.89 to 0.94) | 1.10 | |
| `early_draws` | `payday`, 24x1, 1,080 clients | 0.91 (0.90 to 0.92) | 1.03 | Stays: ranks need it for their three trips |
| | The same, 144 clients | 0.93 (0.91 to 0.95) | 1.05 | |
| `drawn_keys` | `payday-interactive`, 6x1, 24 clients, 10 ms, on busy cores | 0.94 (0.93 to 0.98) | 1.05 | Stays, narrowly: no change gave 1.04. Clients that hear their ids never rank |
| `spare_draws` | Inserts of 20 rows, 6x1, 12 clients, 10 ms, separate runs on busy cores | 0.41 | 4.8 | Stays |

## The coordinator's thread

`benches/coordinator.rs` offers 700,000 commits a second from 23 nodes, and times all that the first does, without sockets.

| Its work for each commit | A release build on a quiet machine | No link-time optimization, on a busy one |
|---|---|---|
| Timestamps, rounds, and its share of the pages | 47 ns | 140 ns |
| And a draw | 317 ns | 556 ns |
| And a rank on two accounts, one of them among 256 busy ones | not timed | 1.63, 1.79 and 2.16 µs |

`Ranks` by itself takes 103 to 129 ns for such a commit, with 1,400 at a time arriving in a random order. So the ordering is far beyond 700,000 a second, but **the whole thread is not shown to be**:
it did 460,000 to 610,000 on the busy machine. Its profile has `Ranks` missing the processor's cache, which the other 23 nodes share there. If a quiet machine confirms that figure, halve the array, and send a shard's ranked commits as one message.

- **Clients** are already kept from it where its node has threads to spare.
- **The shared log** takes at most 300 commits a tick, and only while all shards have few. So it is idle whenever ordering is busy.
- **Rounds** are in the first row. They need the newest timestamp, in the order of its own messages, so they stay.
- **The search for deadlocks** took a sixth of the thread's samples with 3,000 interactive clients, nearly all waiting: about 2 ms a round. It walked each queue once for each waiter, and kept its edges in trees.
  It is now linear, which was less work than moving it. We did not time it again.

## For a client that has heard its id

Lazy turns need three things more, and none changes the order's rule. Such a rank must not be overdue or step aside, since its refusal would be an error. Its holds are then edges for deadlocks:
`Ranks` knows each commit's predecessors. And it must ask for no early timestamp, and register again in a new epoch.

## Across an epoch

Each demotion, restoration and join used to end all ranks. A client that has heard its id then gets 40001.

| Option | Verdict |
|---|---|
| Drawers register again with the next coordinator | It would also have to learn who was stamped in the last epoch, on each row, and from nodes that may have left. Reasoned |
| **A shard that stays the coordinator within an era keeps its `Ranks`** | Built. The comparison that keeps the order is the same one, on the same memory |

A rank's number begins at its first epoch's timestamps, so any other coordinator refuses it. A commit whose request or answer was dropped asks again when its shard opens.
A rank whose draw was never heard steps aside, and no time counts as overdue while the cluster is closed.

**Still lost:** all ranks at an eviction, or when the coordinator itself leaves, is demoted or is restored. So is a rank whose stamp was on its way at the change, if a later one on its row was stamped too.
An old epoch's timestamp must not arrive late, so we did not try to use that one. The sequence's stock still ends with each epoch.

## Holds for slow machines

On 12 machines the wait between a commit's start and its log was 28% longer than with `d6ca74a0`, while the log's own, whose code is the same, was 14% longer. That leaves about 1.4 ms.
This machine was too busy to measure that, so we modelled the holds alone, in 25 lines. A hop is log-normal around 2.3 ms, two nodes stop for 10 ms in every 20, and half of all nodes stall once for 100 ms.
6% of the transfers add to one fee row and 6% to one of 100 branches, 5% of the accounts are skewed, and a commit goes when it and all earlier ranks on its tags have come.

| Transfers a second, nodes | Bits of a tag | Held | Mean hold, ms | From draw to stamp: p50, p90, p99 | The same without holds |
|---|---|---|---|---|---|
| 75,000, 12 | 16 | 9.8% | 1.8 | 9.8, 23, 96 | 9.2, 19, 90 |
| | 20 | 7.5% | 1.4 | 9.6, 22, 96 | |
| 150,000, 24 | 16 | 15.7% | 4.6 | 9.8, 38, 105 | 8.8, 18, 93 |
| | 20 | 9.4% | 2.9 | 9.3, 27, 104 | |
| 600,000, 96 | 16 | 79% | 61 | 78, 146, 178 | 8.9, 40, 102 |
| | 20 | 18% | 16 | 10, 106, 176 | |
| | exact | 14% | 14 | 9.9, 100, 175 | |

**These are a model's figures, and no run has confirmed them.** They say three things.

- Holds can explain those 1.4 ms and a longer tail, but hardly the median, which they move by 0.6 ms. The rest of it is probably the hosts, as the log's wait suggests.
- It is not true that few transfers meet. All that pay one fee stand in one line, and each waits for the slowest before it. Ranks only on contended rows would keep just those holds, so we did not build that.
- **Tags of 16 bits were too few.** Once running transfers name a fair share of them, one slow node's hold spreads from collision to collision, until nearly all are held. They now have 20, which takes the coordinator 16 MiB, and probably a miss of the processor's cache for each row.
