# Admitting by the local queue

**The problem.** On separate machines, admission held transactions back at nodes that were 30% idle. A thread counted as saturated once it was awake for three quarters of its time, waits for a core included.
Its limit then fell towards what it ends in 30 ms. Wherever a transaction takes longer than that by its round trips alone, the limit falls until the thread sleeps again. So it settles at three quarters of what it could do.

**How we knew.** A model of one thread with 3,000 greedy connections, which runs the real controller (`admission/tests.rs`). A transaction is four steps of 25 µs, with three round trips between them.

| Share of the thread that is used, at a round trip of | 5 ms | 20 ms | 50 ms |
|---|---|---|---|
| As it was | 1.00 | 0.74 | 0.70 |
| Saturated only if the local queue is long | over 0.95 | over 0.95 | 0.75 |
| A floor of what waits elsewhere, plus 30 ms of work | 1.00 | 0.95 | 0.78 |
| The same, smoothed over 100 ms | 1.00 | 0.85 | 0.73 |
| **The limit moves by a share of the local queue** | 1.00 | 1.00 | 0.84 |

**The choice.** The length of the local queue comes from Little's law: the time for which steps wait behind each other, over the time that has passed. The limit falls by a twentieth of that queue's excess, and grows by a share of 30 ms of work.
Neither step depends on how many transactions wait elsewhere. At short round trips nothing changes: a transaction stays for 28 ms, as before.

**Wrong guess.** We thought that a floor would do. But steps that are a share of the whole limit grow with the round trip, while their effect comes later, so the limit swung, and clumps of transactions went round with gaps between them.

**Not tried.** A floor of twice the least latency seen, as in BBR. It needs a probe to forget a long one, and without that, a spell of lock waits would leave the limit high for good.

**What is left.** A transaction stops counting against the limit after 100 ms, which keeps the queue out of deadlocks. Beyond that, as at round trips over 30 ms, a sixth of the thread is still unused.
