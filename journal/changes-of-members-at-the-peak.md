# Changes of members at the peak

**The questions,** written before any machine was rented.

1. The waves and the crowds of [release 0.6](where-the-time-goes-in-0.6.md) have been mended on one machine. At the target's size, where does the time go now, a statement at a time and the audit included?
2. A node's death, its return, a zone's return and a demotion each closed the cluster for under a second, and then cost 11 to 70 s. Do they still, and what do transfers wait for in those seconds?

**Why one machine can't answer them.** No wave forms there, since the rate never reaches what one thread can serve, and its cores are full before 24 nodes reach 150,000 transfers a second.
**The smallest cluster that can** is the target's: 24 nodes of 8 cores, with 6 stores and 12 loaders of 4, for about a quarter of an hour.

**A third question,** written after those runs. After a death the nodes admitted too few transactions for two seconds, with their threads mostly idle. Which of admission's rules does that, and why does a tail take three seconds to get going?
Both depend on threads that a slow network and stolen time keep awake, which four shared cores don't imitate. It takes 12 nodes of 8 cores, 3 stores and 6 loaders, for about ten minutes.

**A fourth.** Those runs showed that a replay waits for the stores' page threads. Does it end sooner without the writes that they were busy with? The same twelve machines' worth, for about five minutes.

**A fifth.** It did not, and the stores sent three times the lost pages' bytes. Is that the hedging of reads, and does a smaller window or more patience end it? Twelve machines again, for four minutes.

**The last.** With all of this round's changes, what are the table and the three goals for 24 machines, beside the build before them on the same machines? The target's cluster again, for about twenty minutes.

The machines are rented and virtual, as [before](where-the-time-goes-in-0.6.md), and each cluster got other ones. So compare only figures from one cluster. Each is one run.
*Before* is `8571ec1e`, which has the mends of the waves and the crowds, and none of this round's work on speed. The books balanced after every run.

## What the dips were made of

The first cluster had 24 nodes, and ran *before*. **The long outages of 0.6 are gone.** With 60,000 clients it held 245,000 a second through two demotions and a restoration, with no eviction.
Release 0.6, on the same machines, fell to 45,000 at its first demotion and stayed there for the rest of its 22 s. What was left:

| With 24,000 clients and 150,000 offered | Closed for, s | The next seconds, in thousands | Why |
|---|---|---|---|
| A node loses power | 0.31 to notice, and 1.14 | 78, 10, 75, 122, 159 | It replayed a million writes and wrote 180,000 pages. Then admission let in a quarter of the clients, on threads that ran a quarter of the time |
| It returns | 0.14 | 89, 159 | The sequence was empty, and then its ids jumped: 43 ms for a draw, and twice the usual for the claims |
| A zone is cut off | 0.45, and 3.0 | 77, 0, 0, 0, 123, 188 | One second went to its eighth node, which was demoted, and so is waited for longer. The replay read 128,000 pages |
| It returns | 0.64, in seven epochs | 41, 113, 164 | As for one node |

Pages that go home after a return, at up to 27,000 a second, cost nothing that we could see. Nor do cold caches, since the replay has read nine tenths of the lost accounts. We had suspected both.

## What each change gains

| Change | By itself |
|---|---|
| [A busy sequence keeps its stock](bugs/every-epoch-emptied-the-sequences.md) | On 12 nodes at 90,000 a second, the worst second of a return was 76,000 to 90,000 in four returns before, and 88,000 to 90,000 in eight after |
| [Every commit pays off lost ranks](bugs/early-timestamps-stayed-away.md) | After a demotion at full load, early timestamps are back at 97% or more in 4 s, on 12 nodes. On 24 they had stayed near 63% for 80 s, at 8 ms a transfer |
| [A replay skips what was seen installed](bugs/a-replay-waited-behind-its-own-writes.md) | 270,000 writes in place of 400,000 on 12 nodes. **No shorter closure by itself:** 0.96 and 1.47 s, against 0.95 and 1.05 |
| Survivors' pages stay clean, and the rest are written a few at a time | 40,000 writes of pages a second during a replay, in place of 105,000. **No shorter closure on 12 nodes either:** 0.54, 0.80 and 1.02 s, against 0.46, 0.82 and 0.93 |
| A pause leaves admission's limit alone | Not measured by itself. On quick machines the limit grew back in 0.3 s anyway, and on the slow ones in 1.5 s |
| [A pause leaves a tail's leaves alone](bugs/a-long-recovery-retired-the-tail.md) | Not measured by itself. It matters after closures of over a second or two |
| The workload logs in 16 clients at a time on each thread | 60,000 clients are ready in 10 s, where it took 100 |

**What failed.** A replay's reads are hedged after 30 ms of silence, or 200 ms in all, so a store that is merely busy gets three times the work. "Try a window and more patience for a replay's reads" has two cures. These are eight deaths in one run on 12 nodes:

| | Pieces that the stores read | Closed for, s |
|---|---|---|
| As it is | 549,000; 464,000 | 1.10; 1.25 |
| At most 64 reads at a time for each shard | 283,000; 331,000 | 0.84; 1.33 |
| At most 24 | 275,000 | 1.38 |
| No hedge for 2 s | 194,000; 190,000 | 1.26; 1.13 |
| 64, and no hedge | 182,000 | 3.10, with one store that lost two thirds of its time |

So the hedges do waste reads, but they also pay for them, and neither cure stayed. What is left of a closure is reading the lost pages: 20,000 of them, in ten pieces each, through three stores' tunnels. It grows from 0.5 s to 1 s as the pages collect deltas.

**Wrong guesses.** That the ranked credit needed a floor. That admission took the pause for a jam: a trace of its limits through six deaths showed none. That a replay's slow end was a walk along leaves without links. That fewer replayed writes would end it sooner.
