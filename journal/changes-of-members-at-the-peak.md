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
