# Making ordered ids cheap

**Problem.** With [ordered sequences](ordered-sequences.md), which are the default, payday did 65 to 69% of what it did with
`CACHE 1000`. We had counted four round trips against two: the locks, the draw, the claims, the log.

**There were five.** The nodes' counters showed that only 2% of commits kept their [early timestamp](early-timestamps.md),
against 95% with `CACHE`. Printing each operation on the history's leaves found two things that counted as a *look* at a
page, though they tell no client anything.

| Counted as a look | Early timestamps kept once it no longer was |
|---|---|
| Asking an empty leaf, in every round, whether it can be retired. All leaves that are [split ahead](splitting-tails-ahead.md) are empty. | 53% |
| The claims of a follower in a chain. One transfer in 200 is one, but a leaf takes 130 rows, and a fee account's page stays spoilt for 150 ms. | 83% for its inserts; over 90% with its increments |

We had first blamed installs that overtake claims at the tail, and nearly made the floor exact to the row. That was not it.

**Then the draw went beside the locks** (`compute/node/src/transactions/drawing.rs`), which leaves three round trips.

| Option | Verdict |
|---|---|
| Draw with the timestamp, and keep the increments in escrow | Ids would follow commits for nothing. But a commit that can't keep that timestamp must run again with ordinary locks, which are looks, and make the next ones fail. Reasoned. |
| Draw first, and have the claims check that no one came between | Hot rows always fail, and run again. Reasoned, as before. |
| **Draw beside the locks, and let each grant say whether anyone could tell** | Built. A failure costs only a second draw, with the locks already held. |

About 98% of payday's draws are kept. Switching them off in one build took it from 65,000 a second to 55,000 (an unoptimized
build, one run of 6 s each).

**What it costs.** A value that is not kept is given back, but leaves a gap if another has been drawn since. PostgreSQL leaves gaps only for
transactions that fail. So a shard draws early only while it has three transactions open, and wastes at most one draw in 16.

**Result.** 79 to 81% of the throughput with `CACHE 1000`, and 66% in a run that the host disturbed ([the figures](figures-of-the-first-release.md#payday)).

**The simulator does not guard this.** It missed the planted bug `sql-early-draw-always-kept` in 600 seeds. Only the scripted scenarios
(`compute/node/tests/scenarios/early_draws.rs`) and a cluster test check the rule.
